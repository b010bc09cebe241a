//go:build faults

package faults

import (
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

func TestSingleFsyncSurvivesPowerLossOfAllNodes(t *testing.T) {
	options := configureCluster(func(cluster *config.Cluster) { cluster.Settings.SingleFsync = true })
	options.Rate = 5000
	r := faulttest.Start(t, options)
	// A slow fsync leaves writes to lose on every disk.
	r.Require(r.SetDisk(devcluster.TargetNodes, devcluster.Disk{SyncDelay: 50 * time.Millisecond}))
	r.HoldFaults(time.Second)
	primary := r.WaitForPrimary()
	r.Require(r.PowerLoss(devcluster.TargetNodes))
	r.Require(r.SetDisk(devcluster.TargetNodes, devcluster.Disk{}))
	r.Require(r.StartProcesses(devcluster.TargetNodes))
	r.WaitForSuccessor(primary)
	r.Finish()
}
