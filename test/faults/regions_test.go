//go:build faults

package faults

import (
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/durability"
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
