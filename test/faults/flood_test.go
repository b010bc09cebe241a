//go:build faults

package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file make many replicas, or a far-behind one, catch up under load.

// startCappedShard starts 29 nodes, and caps what each voter sends at about
// twice the primary's steady egress.
func startCappedShard(t *testing.T, options faulttest.Options) *faulttest.Run {
	const egressLimit = 8 << 20
	options.Cluster.Topology, options.CoreCount = devcluster.TopologyFull, 12
	options.Rate, options.MemoSize = 2000, 700
	r := faulttest.Start(t, options)
	for _, node := range r.ListNodes() {
		if node.Role == shard.RoleVoter {
			r.ImpairLink(node.ID, []string{devcluster.TargetNodes}, devcluster.Link{BytesPerSecond: egressLimit})
		}
	}
	return r
}

// computeEgress returns the bytes that a node sent between two statuses, for each committed transaction and per second.
func computeEgress(before, after nodeapi.NodeStatus, duration time.Duration) (perTransaction, perSecond float64) {
	size := float64(after.Counters.BytesSent - before.Counters.BytesSent)
	return size / float64(after.Commit-before.Commit), size / duration.Seconds()
}

func TestFailoverCausesNoReconnectFlood(t *testing.T) {
	const measuredDuration, maxEgressRatio = 4 * time.Second, 1.5
	r := startCappedShard(t, faulttest.Options{IsSerial: true})
	var primary faulttest.Primary
	var steadySize, steadyRate float64
	before := map[string]nodeapi.NodeStatus{}
	r.RunInOneEpoch(func(current faulttest.Primary) error {
		primary = current
		steadyStart := r.GetStatus(primary.ID)
		r.HoldFaults(measuredDuration)
		steadySize, steadyRate = computeEgress(steadyStart, r.GetStatus(primary.ID), measuredDuration)
		for _, node := range r.ListNodes() {
			before[node.ID] = r.GetStatus(node.ID)
		}
		return nil
	})
	r.Require(r.Kill(primary.ID))
	successor := r.WaitForSuccessor(primary)
	r.HoldFaults(measuredDuration)
	size, rate := computeEgress(before[successor.ID], r.GetStatus(successor.ID), measuredDuration)
	if size > maxEgressRatio*steadySize {
		t.Errorf("the successor sent %.0f bytes a transaction; expected at most %g times %.0f", size, maxEgressRatio, steadySize)
	}
	reconnectCount := 0
	for _, node := range r.ListNodes() {
		if old := before[node.ID]; node.Role != shard.RoleVoter && old.Parent != primary.ID {
			if status := r.GetStatus(node.ID); status.Counters.StreamOpens > old.Counters.StreamOpens && !hasLostStandby(old, status) {
				reconnectCount++
				t.Errorf("node=%s reconnected although its parent=%s survived: events=%+v", node.ID, old.Parent, status.Events)
			}
		}
	}
	r.Finish()
	r.ExpectSnapshots()
	t.Logf("egress %.1f MB/s steady, %.1f MB/s after the failover (%.2f times for each transaction); %d relays and readers reconnected",
		steadyRate/1e6, rate/1e6, size/steadySize, reconnectCount)
}

// hasLostStandby reports whether a relay kept its stream, so that it opened only a standby stream.
func hasLostStandby(before, after nodeapi.NodeStatus) bool {
	return after.Role == shard.RoleRelay && !slices.ContainsFunc(after.Events, func(event shard.Event) bool {
		return event.Kind == shard.EventReparented && event.Time.After(before.Events[len(before.Events)-1].Time)
	})
}

// Redis pull request 4607 and issue 13483: a promotion forced full copies.
func TestIncident20EveryReplicaReconnectsAtOnce(t *testing.T) {
	r := startCappedShard(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	r.Require(r.Kill("east", "west"))
	r.HoldFaults(5 * time.Second)
	r.Require(r.Kill(primary.ID))
	r.Require(r.StartProcesses("east", "west-a"))
	r.WaitForSuccessor(primary)
	r.HoldFaults(5 * time.Second)
	r.Finish()
	r.ExpectSnapshots()
}

// snapshotSize is the least size of the snapshot in startRebuild.
const snapshotSize = 40 << 20

// startRebuild returns once the reader, which was down until every node had
// purged its next frame, is fetching a snapshot. The link is so slow that
// the transfer outlasts the retention.
func startRebuild(t *testing.T) (r *faulttest.Run, donorID string) {
	const readerLinkRate = 1 << 20
	options := configureCluster(func(cluster *config.Cluster) {
		cluster.Settings.MemoryBudget, cluster.Settings.LogRetention = 16*config.MiB, 8*config.MiB
	})
	options.MemoSize, options.CoreCount = 3000, 8
	r = faulttest.Start(t, options)
	last := r.GetStatus(faulttest.Reader).History.Last().Sequence
	r.Require(r.Kill(faulttest.Reader))
	for _, node := range r.ListNodes() {
		if node.ID != faulttest.Reader {
			r.ImpairLink(node.ID, []string{faulttest.Reader}, devcluster.Link{BytesPerSecond: readerLinkRate})
			r.WaitUntil(node.ID+" has purged snapshotSize bytes of log", func() bool { return r.GetStatus(node.ID).LogBase > last+17_000 })
		}
	}
	r.Require(r.StartProcesses(faulttest.Reader))
	r.WaitUntil("the snapshot starts", func() bool { return len(r.SearchLog(faulttest.Reader, "snapshot started")) > 0 })
	line := r.SearchLog(faulttest.Reader, "snapshot started")[0]
	t.Log(line)
	for _, node := range r.ListNodes() {
		if strings.Contains(line, node.Admin.Address) {
			donorID = node.ID
		}
	}
	if donorID != faulttest.Relay && donorID != faulttest.OtherReader {
		t.Fatalf("donor=%q; expected a replica in the reader's region", donorID)
	}
	return r, donorID
}

// Redis pull request 15447: under heavy writes, a replica needed one full copy after another.
func TestIncident21SnapshotOutlastsRetention(t *testing.T) {
	r, donorID := startRebuild(t)
	before, primary := r.GetStatus(donorID), r.WaitForPrimary()
	r.WaitUntil("the primary has purged the snapshot's position", func() bool { return r.GetStatus(primary.ID).LogBase > before.Commit })
	during := r.GetStatus(donorID)
	if state := r.GetStatus(faulttest.Reader).State; state != shard.StateRebuilding {
		t.Errorf("the reader has state=%s; expected the snapshot to outlast the retention", state)
	}
	if during.Counters.RSSBytes > before.Counters.RSSBytes+snapshotSize {
		t.Errorf("the donor's RSS grew from %d to %d bytes", before.Counters.RSSBytes, during.Counters.RSSBytes)
	}
	r.Finish()
	t.Logf("%s; the donor's RSS went from %d to %d MiB", r.SearchLog(faulttest.Reader, "snapshot received"),
		before.Counters.RSSBytes>>20, during.Counters.RSSBytes>>20)
	r.ExpectSnapshots(faulttest.Reader)
}

func TestSnapshotSurvivesDonorDeath(t *testing.T) {
	r, donorID := startRebuild(t)
	r.HoldFaults(time.Second)
	r.Require(r.Kill(donorID))
	r.WaitUntil("another donor takes over", func() bool { return len(r.SearchLog(faulttest.Reader, "snapshot started")) > 1 })
	r.Require(r.StartProcesses(donorID))
	r.Finish()
	t.Log(strings.Join(r.SearchLog(faulttest.Reader, "snapshot "), "\n"))
	if snapshotCount := r.GetStatus(faulttest.Reader).Counters.Snapshots; snapshotCount != 1 {
		t.Errorf("the reader has snapshot_count=%d, expected 1", snapshotCount)
	}
}
