//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/test/faulttest"
)

// expectOnlyReads waits until a write is refused because of limit, and then reads.
func expectOnlyReads(t *testing.T, r *faulttest.Run, limit string) {
	t.Helper()
	r.WaitUntil("a write is refused with limit="+limit, func() bool {
		_, err := r.Connect(r.WaitForPrimary().ID).Do("SET", "{limit}refused", "value")
		return strings.Contains(fmt.Sprint(err), "cause=diskfull") && strings.Contains(fmt.Sprint(err), limit)
	})
	if value, _ := r.SendToPrimary("GET", "{limit}stored").([]byte); string(value) != "value" {
		t.Errorf("value=%q, expected the stored one", value)
	}
}

func TestVotersWithoutInodesServeReadsAndStartAgain(t *testing.T) {
	r := startWithSmallTables(t)
	voters, fillers := listVoters(r), []string{}
	for _, id := range voters {
		fillers = append(fillers, filepath.Join(string(moveToSmallDisk(t, r, id, "nr_inodes=500")), "filler"))
	}
	r.SendToPrimary("SET", "{limit}stored", "value")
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
	takeInodes()
	expectOnlyReads(t, r, "inodes")
	r.Require(r.Kill(voters...))
	takeInodes()
	r.Require(r.StartProcesses(voters...))
	expectOnlyReads(t, r, "inodes")
	for _, filler := range fillers {
		r.Require(os.RemoveAll(filler))
	}
	r.SendToPrimary("SET", "{limit}accepted", "value")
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
