//go:build faults

package faults

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

// waitForSplit returns the status once at least currentCount of the child's nodes have caught up, or the split has finished.
func waitForSplit(r *faulttest.SplitRun, currentCount int) (status adminapi.Status) {
	r.WaitUntil("the child's nodes have caught up", func() bool {
		var err error
		status, err = r.Admin.GetStatus(r.NewContext(faulttest.RecoveryTimeout))
		return err == nil && (len(status.Shards) > 1 || len(status.Splits) > 0 && status.Splits[0].CurrentCount >= currentCount)
	})
	return status
}

func TestSplitSurvivesLossOfControllerAndOfEitherPrimary(t *testing.T) {
	r := faulttest.StartSplitRun(t)
	operation := r.StartSplit()
	status := waitForSplit(r, 0)
	r.Require(r.Kill(status.Leader, r.WaitForPrimary().ID))
	waitForSplit(r, 1)
	r.Require(r.Kill(r.WaitForPrimary().ID))
	r.Require(r.Kill(r.WaitForChildWrite()))
	r.WaitForChildWrite()
	r.FinishSplit(operation)
}

func TestSplitSurvivesLossOfZones(t *testing.T) {
	r := faulttest.StartSplitRun(t)
	operation := r.StartSplit()
	waitForSplit(r, 5)
	r.Require(r.PowerLoss(r.WaitForPrimary().Zone))
	r.WaitForPrimary()
	r.Require(r.StartProcesses(devcluster.TargetAll))
	childZone := r.GetNode(r.WaitForChildWrite()).Zone
	r.WaitForShardStatus(func(status adminapi.ShardStatus) bool { return status.Healthy })
	r.Require(r.PowerLoss(childZone))
	r.WaitForChildWrite()
	r.FinishSplit(operation)
}
