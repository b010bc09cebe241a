//go:build faults

package faults

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

func waitForPrimaryIn(r *faulttest.Run, region string) {
	r.WaitUntil("the primary is in region="+region, func() bool { return r.GetNode(r.WaitForPrimary().ID).Region == region })
}

// Before region_majority, the loss of east shrank the ack set, and the loss of home then stranded writes there.
func TestRegionMajoritySurvivesEachRegionInTurn(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Topology: devcluster.TopologyRegions}})
	if rule := r.GetStatus(r.WaitForPrimary().ID).Membership.Current.Rule; rule != durability.RegionMajority {
		t.Fatalf("rule=%s, expected %s", rule, durability.RegionMajority)
	}
	for _, region := range []string{"east", "home", "west"} {
		r.ExpectMaxWriteGap(faulttest.RecoveryTimeout, func() {
			r.Require(r.PowerLoss(region))
			r.HoldFaults(3 * time.Second) // A member of another rule's ack set leaves it after 2 s.
		})
		_, err := r.Execute(adminapi.Request{Kind: adminapi.KindRebalance})
		r.Require(err)
		r.Recover()
		waitForPrimaryIn(r, "home")
	}
	r.Finish()
	r.ExpectSnapshots()
}

func TestRegionLagBoundsLossThroughFailover(t *testing.T) {
	const maxLag = 300 * time.Millisecond
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.MaxRegionLag = maxLag }}})
	t.Logf("median_latency=%v", r.MeasureMedianLatency(time.Second))
	primary := r.WaitForPrimary()
	r.MarkOutage(func() {
		r.Isolate("east")
		r.WaitUntil("the primary withholds its replies", func() bool { return r.GetStatus(r.GetStatus(primary.ID).Primary).RegionWait != "" })
		r.Require(r.PowerLoss(primary.ID))
		r.WaitUntil("its successor withholds them too", func() bool {
			return slices.ContainsFunc(primary.Followers, func(id string) bool { return r.GetStatus(id).RegionWait != "" })
		})
		r.HoldFaults(time.Second)
	})
	var held gtid.Sequence
	for _, id := range []string{faulttest.Relay, faulttest.Reader, faulttest.OtherReader} {
		held = max(held, r.GetStatus(id).History.Last().Sequence)
	}
	exposed := r.SelectOperations(func(write checker.Operation) bool { return write.IsAcknowledgement() && write.GTID.Sequence > held })
	if len(exposed) == 0 {
		t.Fatal("no write was acknowledged after the partition, so the bound was not tested")
	}
	first := slices.MinFunc(exposed, func(a, b checker.Operation) int { return cmp.Compare(a.End, b.End) })
	last := slices.MaxFunc(exposed, func(a, b checker.Operation) int { return cmp.Compare(a.Start, b.Start) })
	if t.Logf("exposed_count=%d exposed_span=%v", len(exposed), last.Start-first.End); last.Start-first.End > maxLag {
		t.Errorf("%s was acknowledged, although no other region holds %s", &last, &first)
	}
	_, err := r.Execute(adminapi.Request{Kind: adminapi.KindSetRegionLag, MaxRegionLag: "off"})
	r.Require(err)
	r.WaitForPrimary()
	r.Finish()
}

func TestMoveSurvivesLossOfPrimaryAndController(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{Configure: func(cluster *config.Cluster) {
		for index, node := range cluster.Nodes {
			if node.ID == faulttest.OtherReader {
				cluster.Nodes[index].Zone = "east-b"
			}
		}
	}}})
	primary := r.WaitForPrimary()
	status, err := r.Admin.GetStatus(r.NewContext(faulttest.RecoveryTimeout))
	r.Require(err)
	operation, err := r.Admin.Submit(r.NewContext(faulttest.RecoveryTimeout), adminapi.Request{Kind: adminapi.KindMoveRegion, Region: "east"})
	r.Require(err)
	r.WaitUntil("a distant node is a voter", func() bool { return r.GetStatus(faulttest.Reader).Role != shard.RoleReader })
	r.Require(r.PowerLoss(primary.ID, status.Leader))
	_, err = r.Admin.Wait(r.NewContext(4*faulttest.RecoveryTimeout), operation, nil)
	r.Require(err)
	waitForPrimaryIn(r, "east")
	r.WaitForAckSetSize(3)
	r.Recover()
	_, err = r.Execute(adminapi.Request{Kind: adminapi.KindMoveRegion, Region: "home"})
	r.Require(err)
	waitForPrimaryIn(r, "home")
	r.Finish()
	r.ExpectSnapshots()
}
