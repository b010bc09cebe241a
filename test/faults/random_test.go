//go:build faults

package faults

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/test/faulttest"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of TestRandomFaults")
	roundCount = flag.Int("round-count", 20, "rounds of faults in TestRandomFaults")
)

func TestRandomFaultsUnderMajority(t *testing.T) {
	runRandomFaults(t, 0, durability.Majority, 100, config.RoleReadWrite)
}

func TestRandomFaultsUnderCrossZone(t *testing.T) {
	runRandomFaults(t, 1, durability.CrossZone, 100, config.RoleReadWrite)
}

func TestRandomFaultsUnderAll(t *testing.T) {
	runRandomFaults(t, 2, durability.All, 100, config.RoleReadWrite)
}

// The log covers about two seconds, so a fault often ends in a snapshot.
func TestRandomFaultsWithSnapshots(t *testing.T) {
	runRandomFaults(t, 3, durability.Majority, 4000, config.RoleReadWrite)
}

func TestRandomFaultsUnderPaymentsRole(t *testing.T) {
	runRandomFaults(t, 4, durability.Majority, 100, config.RolePayments)
}

// runRandomFaults overlaps up to three faults in each round. Between rounds it
// waits only for one write, so faults also hit nodes that are still recovering.
func runRandomFaults(t *testing.T, randomStream uint64, rule durability.Rule, memoSize int, role config.AccountRole) {
	options := configureCluster(func(cluster *config.Cluster) {
		cluster.Rule = rule
		shortenLog(cluster)
	})
	options.Seed, options.MemoSize, options.Cluster.Role = *seed, memoSize, role
	r := faulttest.Start(t, options)
	r.Limits.MaxReparentGap = 0 // Other faults overlap the re-parents.
	random := rand.New(rand.NewPCG(*seed, randomStream))
	for range *roundCount {
		// Losing a second disk before the first is rebuilt may lose data.
		if random.IntN(8) == 0 {
			r.Recover()
			id := r.ListNodes()[random.IntN(len(r.ListNodes()))].ID
			t.Logf("%.1fs: destroy the disk of %s", r.Elapsed().Seconds(), id)
			r.DestroyDisk(id)
		}
		primary := r.WaitForPrimary()
		for range 1 + random.IntN(3) {
			injectRandomFault(t, r, random, primary)
			r.HoldFaults(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		}
		r.RemoveFaults()
	}
	r.Finish()
}

func injectRandomFault(t *testing.T, r *faulttest.Run, random *rand.Rand, primary faulttest.Primary) {
	processes, nodes := r.Config.ListProcesses(), r.ListNodes()
	node := []string{primary.ID, primary.ID, primary.Followers[random.IntN(4)], nodes[random.IntN(len(nodes))].ID}[random.IntN(4)]
	peer := processes[random.IntN(len(processes))].ID
	target := []string{node, node, node, peer, r.GetNode(node).Zone, devcluster.TargetControllers}[random.IntN(6)]
	submit := func(request adminapi.Request) {
		// Faults may make the controllers refuse, miss or abandon the request.
		request.TimeoutMs = 3000
		_, _ = r.Admin.Submit(r.NewContext(time.Second), request)
	}
	faults := []devcluster.Fault{
		{Action: devcluster.ActionKill, Targets: []string{target}},
		{Action: devcluster.ActionPowerLoss, Targets: []string{target}},
		{Action: devcluster.ActionPause, Targets: []string{target}},
		{Action: devcluster.ActionPartition, Targets: []string{target}},
		{Action: devcluster.ActionPartition, Targets: []string{target}, IsOneWay: true},
		{Action: devcluster.ActionPartition, Targets: []string{devcluster.TargetAll}, Peers: []string{target}, IsOneWay: true},
		{Action: devcluster.ActionPartition, Targets: []string{node, peer}},
		{Action: devcluster.ActionSlowDisk, Targets: []string{node}, Disk: devcluster.Disk{IsFrozen: true}},
		{Action: devcluster.ActionSlowDisk, Targets: []string{node}, Disk: devcluster.Disk{SyncDelay: 200 * time.Millisecond}},
	}
	var injected any
	switch choice := random.IntN(len(faults) + 3); choice - len(faults) {
	case 0:
		injected = "lossy link from " + target
		r.ImpairLink(target, nil, devcluster.Link{Delay: 20 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 10})
	case 1:
		injected = "switchover"
		submit(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)})
	case 2:
		child, parent := nodes[5+random.IntN(len(nodes)-5)].ID, nodes[random.IntN(len(nodes))].ID
		injected = "move " + child + " under " + parent
		submit(adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{child}, To: parent})
	default:
		injected = faults[choice]
		_, err := r.Inject(faults[choice])
		r.Require(err)
	}
	t.Logf("%.1fs: %v", r.Elapsed().Seconds(), injected)
}
