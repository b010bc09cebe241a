//go:build faults

package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

const (
	replaceAfter = 3 * time.Second
	// loneVoter is the only voter of its zone, whose spare hosts have these first nodes.
	loneVoter, firstSpare, secondSpare = "s0-voter5", "home-c-spare1-1", "home-c-spare2-1"
)

func startWithSpares(t *testing.T) *faulttest.Run {
	options := configureCluster(func(cluster *config.Cluster) {
		shortenLog(cluster)
		cluster.Settings.ReplaceAfter = replaceAfter
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != firstSpare && spare.ID != secondSpare })
	})
	options.Cluster.SpareHostCount, options.SpareIDs, options.MemoSize = 2, []string{firstSpare, secondSpare}, 2000
	return faulttest.Start(t, options)
}

// listMembers returns the first members of the shard, with replacementID in place of loneVoter.
func listMembers(run *faulttest.Run, replacementID string) (ids []string) {
	for _, node := range run.ListNodes() {
		ids = append(ids, node.ID)
	}
	ids[slices.Index(ids, loneVoter)] = replacementID
	return ids
}

func waitForCopyTo(run *faulttest.Run, spareID string) {
	run.WaitForShardStatus(func(status adminapi.ShardStatus) bool {
		return slices.ContainsFunc(status.Replacements, func(replacement adminapi.ReplacementStatus) bool { return replacement.Spare == spareID })
	})
}

func waitForReplacementBy(run *faulttest.Run, spareID string) {
	run.WaitForShardStatus(func(status adminapi.ShardStatus) bool {
		_, hasOld := status.FindNode(loneVoter)
		return !hasOld && status.Healthy && slices.Contains(status.AckSet, spareID) && len(status.Replacements) == 0
	})
}

// delayCopies keeps the spare nodes from every other node, but not from the controllers.
func delayCopies(run *faulttest.Run) {
	run.Require(run.Partition([]string{firstSpare, secondSpare}, listMembers(run, loneVoter)))
}

func TestDeadPrimaryIsReplacedThroughLossOfControllerAndSpare(t *testing.T) {
	run := startWithSpares(t)
	_, err := run.Execute(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: loneVoter})
	run.Require(err)
	run.WaitUntil("the log is purged", func() bool { return run.GetStatus("s0-voter1").LogBase > 0 })
	delayCopies(run)
	run.Require(run.PowerLoss(loneVoter))
	waitForCopyTo(run, firstSpare)

	status, err := run.Admin.GetStatus(run.NewContext(faulttest.RecoveryTimeout))
	run.Require(err)
	run.Require(run.Kill(status.Leader, firstSpare))
	waitForCopyTo(run, secondSpare)
	run.Require(run.Heal())
	waitForReplacementBy(run, secondSpare)

	// The new voter keeps its shard through a restart, and can lead.
	run.Require(run.PowerLoss(secondSpare))
	run.Require(run.StartProcesses(secondSpare))
	waitForReplacementBy(run, secondSpare)
	run.Require(run.ExecuteUntilDone(run.NewContext(faulttest.RecoveryTimeout), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: secondSpare}))
	run.WaitForPrimary()
	run.FinishWithMembers(listMembers(run, secondSpare)...)
}

func TestReturningVoterCancelsReplacement(t *testing.T) {
	run := startWithSpares(t)
	delayCopies(run)
	run.Require(run.Pause(loneVoter))
	waitForCopyTo(run, firstSpare)
	storagePath := filepath.Join(run.GetNode(firstSpare).DataDirectory, "storage")
	hasStorage := func() bool { _, err := os.Stat(storagePath); return err == nil }
	run.WaitUntil("the spare has storage", hasStorage)
	run.Require(run.Resume(loneVoter))
	run.WaitUntil("the spare is free again", func() bool {
		status, err := run.Admin.GetStatus(run.NewContext(faulttest.RecoveryTimeout))
		return err == nil && status.Spares[0].State == adminapi.SpareFree
	})
	if hasStorage() {
		t.Errorf("path=%s remains after the release", storagePath)
	}

	// The same process can take the shard again.
	run.Require(run.Heal())
	run.Require(run.Kill(loneVoter))
	waitForReplacementBy(run, firstSpare)
	run.FinishWithMembers(listMembers(run, firstSpare)...)
}

func TestZoneOutageReplacesNothing(t *testing.T) {
	run := startWithSpares(t)
	run.Require(run.PowerLoss("home-c"))
	run.HoldFaults(3 * replaceAfter)
	run.Require(run.StartProcesses(firstSpare, secondSpare))
	run.WaitForShardStatus(func(status adminapi.ShardStatus) bool { return len(status.Replacements) > 0 })
	run.Require(run.StartProcesses(devcluster.TargetAll))
	run.FinishWithMembers(listMembers(run, loneVoter)...)
	events, err := run.Admin.ListEvents(run.NewContext(faulttest.RecoveryTimeout), adminapi.EventFilter{Kinds: []string{adminapi.EventNodeReplaced}})
	if run.Require(err); len(events) > 0 {
		t.Errorf("events=%+v, expected no replacement", events)
	}
}
