//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sys/unix"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/test/faulttest"
)

// waitForReply sends command to each voter until a reply or an error contains text. It needs no load, unlike SendToPrimary.
func waitForReply(r *faulttest.Run, voters []string, text, command string, arguments ...any) {
	r.WaitUntil(command+" gets a reply with text="+text, func() bool {
		return slices.ContainsFunc(voters, func(id string) bool {
			connection, err := redis.Dial("tcp", r.GetNode(id).Client.Address, redis.DialReadTimeout(faulttest.RecoveryTimeout))
			if err != nil {
				return false // The voter is starting.
			}
			defer connection.Close()
			return strings.Contains(fmt.Sprint(redis.String(connection.Do(command, arguments...))), text)
		})
	})
}

func TestVotersWithoutInodesServeReadsAndStartAgain(t *testing.T) {
	r := startWithSmallTables(t)
	voters, fillers := listVoters(r), []string{}
	for _, id := range voters {
		fillers = append(fillers, filepath.Join(string(moveToSmallDisk(t, r, id, "nr_inodes=500")), "filler"))
	}
	r.SendToPrimary("SET", "{limit}stored", "stored value")
	r.StopLoad()
	takeInodes := func() {
		for _, filler := range fillers {
			err := os.MkdirAll(filler, 0o700)
			for err == nil {
				_, err = os.MkdirTemp(filler, "")
			}
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
		}
	}
	expectOnlyReads := func() {
		waitForReply(r, voters, "(limit: the file system's inodes)", "SET", "{limit}refused", "value")
		waitForReply(r, voters, "stored value", "GET", "{limit}stored")
	}
	takeInodes()
	expectOnlyReads()
	r.Require(r.Kill(voters...))
	takeInodes()
	r.Require(r.StartProcesses(voters...))
	expectOnlyReads()
	for _, filler := range fillers {
		r.Require(os.RemoveAll(filler))
	}
	waitForReply(r, voters, "OK", "SET", "{limit}accepted", "value")
	r.Require(r.WaitUntilHealthy(r.NewContext(faulttest.RecoveryTimeout)))
	r.RunCommand("verify", "--dir", r.Directory)
}

// The limit falls under a running node, whose files are already larger.
func TestVoterWaitsAtFileSizeLimit(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	processID := r.GetStatus(voter).PID
	r.Require(unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4096, Max: unix.RLIM_INFINITY}, nil))
	r.WaitUntil("the voter names the limit", func() bool {
		disk := r.GetStatus(voter).Disk
		return disk.Space == nodeapi.SpaceFull && disk.SpaceLimit == syscall.EFBIG.Error()
	})
	r.Require(unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil))
	r.WaitUntil("the voter has space", func() bool { return r.GetStatus(voter).Disk.SpaceLimit == "" })
	if actual := r.GetStatus(voter).PID; actual != processID {
		t.Errorf("pid=%d, expected %d", actual, processID)
	}
	r.Finish()
}
