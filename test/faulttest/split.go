package faulttest

import (
	"slices"
	"sync"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
)

// SplitRun is a cluster of one shard with spare nodes for one child. The load on the slots that will move, and on the others, is recorded,
// and each pays both.
type SplitRun struct {
	// Run records the slots that stay.
	*Run
	Moved *checker.Recorder
}

var keptSlots, movedSlots = hashslot.Ranges{{First: 0, Last: 8191}}, hashslot.Ranges{{First: 8192, Last: 16383}}

// StartSplitRun is Start for five voters in three zones. Every present and future node gets requests for the moved slots.
func StartSplitRun(t *testing.T) *SplitRun {
	t.Helper()
	t.Parallel()
	r := &SplitRun{Run: &Run{t: t, Limits: checker.DefaultLimits}}
	r.Cluster = devtest.Start(t, devcluster.Options{
		Role: config.RoleReadWrite, Binary: devtest.BuildBinary(t), Cores: reserveCores(t, defaultCoreCount), SpareHostCount: 2,
		Configure: func(cluster *config.Cluster) {
			cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node config.Node) bool { return node.ID == Reader || node.ID == OtherReader })
			cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool {
				return spare.ID != spare.Host+"-1" || spare.Host == "home-c-spare2" || spare.Host == "east-a-spare2"
			})
		},
	})
	options := checker.Options{Rate: 400, HasStockClients: true, FollowsSplits: true}
	for _, node := range r.ListNodes() {
		options.Nodes = append(options.Nodes, checker.Node{ID: node.ID, Address: node.Client.Address})
	}
	startRecorder := func(slots, otherSlots hashslot.Ranges) *checker.Recorder {
		options.SlotsByShard, options.PayeeShards = map[int]hashslot.Ranges{0: slots, 1: otherSlots}, []int{0, 1}
		recorder, err := checker.StartRecorder(r.NewContext(RecoveryTimeout), options)
		r.Require(err)
		t.Cleanup(recorder.StopLoad)
		return recorder
	}
	r.Recorder = startRecorder(keptSlots, movedSlots)
	for _, spare := range r.Config.SpareNodes {
		options.Nodes = append(slices.Clip(options.Nodes), checker.Node{ID: spare.ID, Address: spare.Client.Address})
	}
	options.HasSpareNodes = true
	r.Moved = startRecorder(movedSlots, keptSlots)
	r.WaitForPrimary()
	return r
}

// StartSplit returns the accepted operation.
func (r *SplitRun) StartSplit() adminapi.Operation {
	r.t.Helper()
	operation, err := r.Admin.Submit(r.NewContext(convergenceTimeout), adminapi.Request{Kind: adminapi.KindSplitShard, Shard: new(0), Slots: movedSlots.String()})
	r.Require(err)
	return operation
}

// WaitForChildWrite returns the node of the child that acknowledges a write sent after the call.
func (r *SplitRun) WaitForChildWrite() string {
	r.t.Helper()
	write, err := r.Moved.WaitForOperation(r.NewContext(convergenceTimeout), func(operation checker.Operation) bool {
		return operation.IsAcknowledgement() && operation.Route == checker.RouteDirect && operation.GTID.Epoch.IsForked()
	})
	r.Require(err)
	return write.Node
}

// FinishSplit ends all faults, and fails the test unless operation succeeds, all promises held for both
// records, and each shard's nodes serve its last write and have the same data.
func (r *SplitRun) FinishSplit(operation adminapi.Operation) {
	r.t.Helper()
	r.RemoveFaults()
	_, err := r.Admin.Wait(r.NewContext(convergenceTimeout), operation, nil)
	r.Require(err)
	r.Recover()
	r.WaitForChildWrite()
	var group sync.WaitGroup
	group.Go(func() { r.checkRecord(r.Recorder, nil) })
	group.Go(func() { r.checkRecord(r.Moved, r.ListNodes()) })
	group.Wait()
	_, err = r.Execute(adminapi.Request{Kind: adminapi.KindVerify})
	r.Require(err)
}

// checkRecord expects exactly formerNodes not to serve the last write of recorder.
func (r *SplitRun) checkRecord(recorder *checker.Recorder, formerNodes []config.Node) {
	record, err := recorder.Finish(r.NewContext(2*convergenceTimeout), formerMemberTimeout)
	if err != nil {
		r.t.Error(err)
		return
	}
	report := checker.Check(record, r.Limits)
	r.t.Log(report)
	isFormer := func(id string, node config.Node) bool { return id == node.ID }
	if len(report.Violations) > 0 || !slices.EqualFunc(report.UnverifiedNodes, formerNodes, isFormer) {
		r.t.Error("the promises did not hold")
	}
}
