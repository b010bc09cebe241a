//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/testing/skiptest"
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
	options := configureCluster(shortenLog)
	options.Cluster.Role = config.RoleReadWrite // The tests overwrite strings, and delete payments.
	return faulttest.Start(t, options)
}

// moveToSmallDisk restarts a node on an empty disk of smallDiskSize.
func moveToSmallDisk(t *testing.T, r *faulttest.Run, id string, mountOptions ...string) smallDisk {
	mountPoint := t.TempDir()
	script := fmt.Sprintf(`mount -t tmpfs -o size=%d,%s small "$0" && echo && exec sleep 600`, smallDiskSize, strings.Join(mountOptions, ","))
	holder := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint)
	output, err := holder.StdoutPipe()
	r.Require(err)
	if err = holder.Start(); err == nil {
		t.Cleanup(func() { _ = holder.Wait() })
		_, err = output.Read(make([]byte, 1))
	}
	if err != nil {
		skiptest.SkipUnsupported(t, "this machine cannot mount a tmpfs in a user namespace: %v", err)
	}
	disk := fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, mountPoint)
	r.DestroyDisk(id)
	r.Require(os.Symlink(disk, r.GetNode(id).DataDirectory))
	r.Recover()
	r.WaitUntil(id+" is current", func() bool {
		return slices.Contains([]shard.State{shard.StateStreaming, shard.StateLeading}, r.GetStatus(id).State)
	})
	return smallDisk(disk)
}

func (d smallDisk) getFillerPath() string { return filepath.Join(string(d), "filler") }

// fill extends a file until at least percent of the disk is used.
func (d smallDisk) fill(r *faulttest.Run, percent int) {
	usage, err := vfs.Default.GetDiskUsage(string(d))
	r.Require(err)
	file, err := os.OpenFile(d.getFillerPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	r.Require(err)
	defer file.Close()
	if _, err := file.Write(make([]byte, max(smallDiskSize/100*percent-int(usage.UsedBytes), 0))); !errors.Is(err, syscall.ENOSPC) {
		r.Require(err)
	}
}

func newLargePayment(index int) client.Payment {
	return client.Payment{Key: fmt.Sprint("{large}payment", index), From: "{large}from", To: "{large}to", Amount: 1, Memo: strings.Repeat("m", 1000)}
}

// writeLargePayments returns its client, and the payments in batches.
func writeLargePayments(t *testing.T, r *faulttest.Run) (*client.Client, [][]client.Payment) {
	r.SendToPrimary("MSET", "{large}from", 2*largePaymentCount, "{large}to", 0)
	payer, err := client.Connect(t.Context(), client.Options{Addresses: r.ListClientAddresses()})
	r.Require(err)
	t.Cleanup(payer.Close)
	payments := make([]client.Payment, largePaymentCount)
	for index := range payments {
		payments[index] = newLargePayment(index)
	}
	batches := slices.Collect(slices.Chunk(payments, 200))
	for _, batch := range batches {
		for _, result := range payer.TransferBatch(t.Context(), batch) {
			r.Require(result.Err)
		}
	}
	return payer, batches
}

func TestRebuildOnADiskWithoutRoomForTwoCopies(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	writeLargePayments(t, r)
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

	t.Log("the voter's storage is damaged beyond repair in place")
	checkIncarnation := expectSameIncarnations(t, r, voter)
	r.Require(os.Truncate(waitForStorageFile(r, voter, ".records"), 100))
	_, _ = r.Execute(adminapi.Request{Kind: adminapi.KindVerify, Shard: new(0)}) // Finds the damage.
	r.WaitUntil("the storage is replaced", func() bool { return r.GetStatus(voter).Counters.Snapshots == 2 })
	r.Finish()
	checkIncarnation()
	if lines := r.SearchLog(voter, "make room"); len(lines) != 2 {
		t.Errorf("the voter logged %q, expected it to make room twice", lines)
	}
}

// Whichever voter leads, either its own disk or two others are full.
func TestFillingDiskWarnsThenRefusesOnlyGrowth(t *testing.T) {
	r := startWithSmallTables(t)
	disks := map[string]smallDisk{}
	for _, id := range r.WaitForPrimary().Followers[:2] {
		disks[id] = moveToSmallDisk(t, r, id)
	}
	payer, batches := writeLargePayments(t, r)
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.StopLoad()
	// A node frees space whenever it purges its log, so each poll fills the disks again.
	fillDisks := func(percent int) {
		for _, disk := range disks {
			disk.fill(r, percent)
		}
	}
	waitForSpace := func(minUsedPercent int, expected nodeapi.SpaceState) {
		for id := range disks {
			r.WaitUntil("the space is "+string(expected), func() bool {
				fillDisks(minUsedPercent)
				return r.GetStatus(id).Disk.Space == expected
			})
		}
	}
	nextIndex, paidCount := largePaymentCount, int64(largePaymentCount)
	sendNewPayment := func() error {
		nextIndex++
		_, err := payer.Transfer(t.Context(), newLargePayment(nextIndex))
		if err == nil {
			paidCount++
		}
		return err
	}
	waitForSpace(85, nodeapi.SpaceLow)
	r.Require(sendNewPayment())

	waitForSpace(95, nodeapi.SpaceFull)
	r.WaitUntil("payments are refused", func() bool {
		fillDisks(95)
		return strings.Contains(fmt.Sprint(sendNewPayment()), "UNCERTAIN cause=diskfull")
	})
	r.WaitUntil("the status shows the refusal", func() bool {
		fillDisks(95)
		status, err := r.WaitForShard(t.Context(), 0, adminapi.ShardStatus.HasPrimary)
		return err == nil && !status.Writable
	})
	receipt, err := payer.Transfer(t.Context(), newLargePayment(0))
	if err != nil || !receipt.Duplicate {
		t.Errorf("a retry on a full disk gave receipt=%+v and error=%v, expected a duplicate", receipt, err)
	}
	if balance, err := payer.Read(t.Context(), "GET", "{large}to").AsInt64(); balance != paidCount || err != nil {
		t.Errorf("balance=%d and error=%v, expected %d", balance, err, paidCount)
	}
	r.DestroyDisk(faulttest.Reader)
	r.Require(r.StartProcesses(faulttest.Reader))
	r.WaitUntil("the reader is rebuilt", func() bool { return r.GetStatus(faulttest.Reader).Counters.Snapshots == 1 })

	for _, batch := range batches {
		command := []string{"DEL"}
		for _, payment := range batch {
			command = append(command, payment.Key)
		}
		if reply, _ := payer.Write(t.Context(), command...); !errors.Is(reply.Error(), client.ErrUncertain) {
			r.Require(reply.Error())
		}
	}
	waitForSpace(0, nodeapi.SpaceOK)
	r.WaitUntil("payments are accepted", func() bool { return sendNewPayment() == nil })
	if _, err := payer.Transfer(t.Context(), newLargePayment(0)); !errors.Is(err, client.ErrExpired) {
		t.Errorf("the retry of a deleted payment gave error=%v, expected %v", err, client.ErrExpired)
	}
	r.RunCommand("verify", "--dir", r.Directory)
	for id := range disks {
		if lines := r.SearchLog(id, "no space left"); len(lines) > 0 {
			t.Errorf("node=%s logged %q", id, lines)
		}
	}
}

func TestRestartOnAFullDiskNamesTheCause(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	checkIncarnation := expectSameIncarnations(t, r, voter)
	r.Require(r.Kill(voter))
	// The directory of an earlier release has no ballast.
	for _, ballast := range []datadir.Ballast{datadir.StartBallast, datadir.LogBallast} {
		r.Require(os.RemoveAll(filepath.Join(string(disk), string(ballast))))
	}
	disk.fill(r, 101)
	_ = r.StartProcesses(voter)
	r.WaitUntil("the voter names the cause", func() bool { return len(r.SearchLog(voter, "no space left")) > 0 })
	if lines := r.SearchLog(voter, "panic"); len(lines) > 0 {
		t.Fatalf("the voter logged %q", lines)
	}
	r.WaitUntil("the voter has exited, so that it can be started again", func() bool {
		process, err := r.GetProcess(voter)
		return err == nil && process.State != devcluster.StateRunning
	})
	r.Require(os.Remove(disk.getFillerPath()))
	r.Finish()
	checkIncarnation()
}

func TestVoterStartsRepeatedlyOnADiskWithoutSpace(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	checkIncarnation := expectSameIncarnations(t, r, voter)
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.StopLoad()
	writer, err := client.Connect(t.Context(), client.Options{Addresses: r.ListClientAddresses()})
	r.Require(err)
	defer writer.Close()
	for index := range 4 {
		if index > 0 {
			r.Require(r.Kill(voter))
			disk.fill(r, 101)
			r.Require(r.StartProcesses(voter))
		}
		r.WaitUntil("a write is acknowledged", func() bool {
			reply, _ := writer.Write(t.Context(), "SET", "start_count", fmt.Sprint(index))
			return reply.Error() == nil
		})
		var commit gtid.Sequence
		for _, node := range r.ListNodes() {
			commit = max(commit, r.GetStatus(node.ID).Commit)
		}
		r.WaitUntil("the voter has the last write", func() bool { return r.GetStatus(voter).AppliedGTID.Sequence >= commit })
	}
	r.Require(os.Remove(disk.getFillerPath()))
	r.Require(r.WaitUntilHealthy(r.NewContext(time.Minute)))
	r.RunCommand("verify", "--dir", r.Directory)
	checkIncarnation()
}

func TestPrimaryWithFullDiskTransfersLeadership(t *testing.T) {
	r := startWithSmallTables(t)
	voter := r.WaitForPrimary().Followers[0]
	disk := moveToSmallDisk(t, r, voter)
	_, err := r.Execute(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: voter})
	r.Require(err)
	primary := r.WaitForPrimary()
	r.WaitUntil("the space is full", func() bool {
		disk.fill(r, 96)
		return r.GetStatus(voter).Disk.Space == nodeapi.SpaceFull
	})
	if successor := r.WaitForSuccessor(primary); successor.ID == voter {
		t.Errorf("primary=%s has a full disk, expected another voter to accept the payments", voter)
	}
}

func TestRollingRestartOnFullDisks(t *testing.T) {
	r := startWithSmallTables(t)
	disks := map[string]smallDisk{}
	for _, id := range []string{"s0-voter4", "s0-voter5"} {
		disks[id] = moveToSmallDisk(t, r, id)
	}
	r.WaitForOutcome(faulttest.Reader, checker.KindTokenRead, checker.OutcomeOK)
	r.StopLoad()
	for id, disk := range disks {
		r.WaitUntil("the disk is full", func() bool {
			disk.fill(r, 95)
			return r.GetStatus(id).Disk.Space == nodeapi.SpaceFull
		})
	}
	script := fmt.Sprintf("for action in stop start; do %q dev fault --dir %q $action $CASCADE_IDS; done", devtest.BuildBinary(t), r.Directory)
	r.RunCommand("rolling-restart", "--dir", r.Directory, "--from", r.GetNode("s0-voter4").Host, "--timeout", "30s", "--exec", script)
}
