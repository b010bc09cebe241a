package faulttest

import (
	"os"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
)

// HoldFaults leaves the current faults in effect for duration, while the load goes on.
func (r *Run) HoldFaults(duration time.Duration) { time.Sleep(duration) }

// Isolate cuts targets off from every other process. Clients still reach them.
func (r *Run) Isolate(targets ...string) {
	r.t.Helper()
	r.Require(r.Partition(targets, nil))
}

// ImpairLink impairs what sender sends to receivers, or to all if there are none, until RemoveFaults.
func (r *Run) ImpairLink(sender string, receivers []string, link devcluster.Link) {
	r.t.Helper()
	setLink := func(link devcluster.Link) {
		_, err := r.Inject(devcluster.Fault{Action: devcluster.ActionLink, Targets: []string{sender}, Peers: receivers, IsOneWay: true, Link: link})
		r.Require(err)
	}
	setLink(link)
	r.restoreLinks = append(r.restoreLinks, func() { setLink(devcluster.Link{}) })
}

// DestroyDisk kills a node and deletes its data.
func (r *Run) DestroyDisk(id string) {
	r.t.Helper()
	r.Require(r.Kill(id))
	r.Require(os.RemoveAll(r.GetNode(id).DataDirectory))
}

// RemoveFaults ends every fault and starts every process that is down.
func (r *Run) RemoveFaults() {
	r.t.Helper()
	for _, restoreLink := range r.restoreLinks {
		restoreLink()
	}
	r.restoreLinks = nil
	r.Require(r.Heal())
	r.Require(r.SetDisk(devcluster.TargetNodes, devcluster.Disk{}))
	r.Require(r.Resume(devcluster.TargetAll))
	r.Require(r.StartProcesses(devcluster.TargetAll))
}

// Recover ends every fault, and waits until the shard is healthy without an operator's help.
func (r *Run) Recover() {
	r.t.Helper()
	r.RemoveFaults()
	r.WaitForPrimary()
	r.Require(r.WaitUntilHealthy(r.NewContext(convergenceTimeout)))
}
