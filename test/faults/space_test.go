//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file put nodes on small file systems.

const (
	largePaymentCount = 48_000
	smallDiskSize     = 100 << 20
)

// smallDisk is the path of a tmpfs in a mount namespace of its own.
type smallDisk string

func startWithSmallTables(t *testing.T) *faulttest.Run {
	return faulttest.Start(t, configureCluster(func(cluster *config.Cluster) {
		cluster.Settings.MemoryBudget, cluster.Settings.LogRetention = 16*config.MiB, 4*config.MiB
	}))
}

// moveToSmallDisk restarts a node on an empty disk of smallDiskSize.
func moveToSmallDisk(t *testing.T, r *faulttest.Run, id string) smallDisk {
	mountPoint := t.TempDir()
	script := fmt.Sprintf(`mount -t tmpfs -o size=%d small "$0" && echo && exec sleep 600`, smallDiskSize)
	holder := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint)
	output, err := holder.StdoutPipe()
	r.Require(err)
	if err = holder.Start(); err == nil {
		t.Cleanup(func() { _ = holder.Wait() })
		_, err = output.Read(make([]byte, 1))
	}
	if err != nil {
		t.Skipf("this machine cannot mount a tmpfs in a user namespace: %v", err)
	}
	disk := fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, mountPoint)
	r.DestroyDisk(id)
	r.Require(os.Symlink(disk, r.GetNode(id).DataDirectory))
	r.Recover()
	r.WaitUntil(id+" is current", func() bool { return r.GetStatus(id).State == shard.StateStreaming })
	return smallDisk(disk)
}

// fill resizes a file so that percent of the disk is used, if the node uses less.
func (d smallDisk) fill(r *faulttest.Run, percent int) {
	path := filepath.Join(string(d), "filler")
	r.Require(os.RemoveAll(path))
	usage, err := vfs.Default.GetDiskUsage(string(d))
	r.Require(err)
	if err := os.WriteFile(path, make([]byte, max(smallDiskSize/100*percent-int(usage.UsedBytes), 0)), 0o600); !errors.Is(err, syscall.ENOSPC) {
		r.Require(err)
	}
}

func formatLargePayment(index int) []any {
	return []any{fmt.Sprint("{large}payment", index), "{large}from", "{large}to", 1, "MEMO", strings.Repeat("m", 1000)}
}

// sendForEachPayment pipelines a command with the first argumentCount arguments of each large payment.
func sendForEachPayment(r *faulttest.Run, id, command string, argumentCount int) {
	connection := r.Connect(id)
	for index := range largePaymentCount {
		if r.Require(connection.Send(command, formatLargePayment(index)[:argumentCount]...)); (index+1)%200 == 0 {
			_, err := connection.Do("PING") // Returns the first error of the batch.
			r.Require(err)
		}
	}
}

func writeLargePayments(r *faulttest.Run) {
	r.SendToPrimary("MSET", "{large}from", 2*largePaymentCount, "{large}to", 0)
	sendForEachPayment(r, r.WaitForPrimary().ID, "TRANSFER", 6)
}

func TestRebuildOnADiskWithoutRoomForTwoCopies(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	writeLargePayments(r)
	r.Recover()
	disk.fill(r, 62)

	t.Log("the voter falls behind every log")
	r.Require(r.Kill(voter))
	lastSequence := r.GetStatus(r.WaitForPrimary().ID).Commit
	for _, node := range r.ListNodes() {
		for node.ID != voter && r.GetStatus(node.ID).LogBase <= lastSequence {
			r.SendToPrimary("SET", "filler", make([]byte, 500_000))
		}
	}
	r.Recover()

	t.Log("the voter's storage is damaged")
	checkIncarnation := expectSameIncarnations(t, r, voter)
	flipStoredBit(r, waitForStorageFile(r, voter, ".records"), 0)
	flipStoredBit(r, waitForStorageFile(r, voter, ".records"), 50)
	_, _ = r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)}) // Finds the damage.
	r.WaitUntil("the storage is replaced", func() bool { return r.GetStatus(voter).Counters.Snapshots == 2 })
	r.Finish()
	checkIncarnation()
	if lines := r.SearchLog(voter, "make room"); len(lines) != 2 {
		t.Errorf("the voter logged %q, expected it to make room twice", lines)
	}
}

func TestFillingDiskWarnsThenRefusesOnlyGrowth(t *testing.T) {
	r := startWithSmallTables(t)
	primary := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, primary)
	writeLargePayments(r)
	r.Recover()
	r.RunCommand("switchover", "0", "--to", primary, "--dir", r.Directory)
	waitForSpace := func(expected nodeapi.SpaceState) {
		r.WaitUntil("the space is "+string(expected), func() bool { return r.GetStatus(primary).Disk.Space == expected })
	}
	expectReply := func(expected, command string, arguments ...any) {
		t.Helper()
		reply, err := r.Connect(primary).Do(command, arguments...)
		if actual := fmt.Sprintf("%s %v", reply, err); !strings.Contains(actual, expected) {
			t.Errorf("%s gave %.100q, expected %s", command, actual, expected)
		}
	}
	disk.fill(r, 82)
	waitForSpace(nodeapi.SpaceLow)
	r.WaitForPrimary()
	r.StopLoad()

	disk.fill(r, 95)
	waitForSpace(nodeapi.SpaceFull)
	expectReply("DISKFULL", "TRANSFER", formatLargePayment(largePaymentCount)...)
	expectReply("duplicate", "TRANSFER", formatLargePayment(0)...)
	expectReply(fmt.Sprint(largePaymentCount), "GET", "{large}to")
	r.DestroyDisk(faulttest.Reader)
	r.Require(r.StartProcesses(faulttest.Reader))
	r.WaitUntil("the reader is rebuilt", func() bool { return r.GetStatus(faulttest.Reader).Counters.Snapshots == 1 })

	sendForEachPayment(r, primary, "DEL", 1)
	waitForSpace(nodeapi.SpaceOK)
	expectReply("ok", "TRANSFER", formatLargePayment(largePaymentCount)...)
	expectReply("EXPIRED", "TRANSFER", formatLargePayment(0)...)
	r.RunCommand("verify", "--dir", r.Directory)
	if lines := r.SearchLog(primary, "no space left"); len(lines) > 0 {
		t.Errorf("the primary logged %q", lines)
	}
}

func TestRestartOnAFullDiskNamesTheCause(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	checkIncarnation := expectSameIncarnations(t, r, voter)
	r.Require(r.Kill(voter))
	disk.fill(r, 101)
	_ = r.StartProcesses(voter)
	r.WaitUntil("the voter names the cause", func() bool { return len(r.SearchLog(voter, "no space left")) > 0 })
	if lines := r.SearchLog(voter, "panic"); len(lines) > 0 {
		t.Fatalf("the voter logged %q", lines)
	}
	disk.fill(r, 0)
	r.Finish()
	checkIncarnation()
}
