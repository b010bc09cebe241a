//go:build faults

package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file concern who becomes the primary, and when.

// orchestrator issues 1312 and 1363: promotion by applied position lost received log.
func TestIncident03CandidateFetchesLongestLog(t *testing.T) {
	promotable := []string{"s0-voter1", "s0-voter5"}
	r := faulttest.Start(t, configureCluster(func(cluster *config.Cluster) {
		for index, node := range cluster.Nodes {
			cluster.Nodes[index].NeverPrimary = node.Role == shard.RoleVoter && !slices.Contains(promotable, node.ID)
		}
	}))
	primary := r.WaitForPrimary()
	candidate := promotable[1-slices.Index(promotable, primary.ID)]
	r.Isolate(candidate)
	r.WaitUntil("the candidate lacks committed writes", func() bool {
		return r.GetStatus(primary.ID).Commit > r.GetStatus(candidate).History.Last().Sequence+200
	})
	r.Require(r.PowerLoss(primary.ID))
	r.Require(r.Partition([]string{primary.ID}, []string{devcluster.TargetNodes}))
	r.Require(r.Heal(candidate))
	if successor := r.WaitForSuccessor(primary); successor.ID != candidate {
		t.Errorf("successor=%s, expected the only promotable voter=%s", successor.ID, candidate)
	}
	r.Finish()
}

// Vitess issue 14738: a switchover promoted a replica that had not caught up.
func TestIncident04SwitchoverToLaggingVoterFails(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{IsSerial: true})
	r.RunInOneEpoch(func(primary faulttest.Primary) (err error) {
		target := primary.Followers[0]
		r.Require(r.SetDisk(target, devcluster.Disk{IsFrozen: true}))
		r.HoldFaults(time.Second)
		// The limit on write gaps shows that the primary holds no request meanwhile.
		r.MarkReparent(func() {
			_, err = r.Execute(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: target, TimeoutMs: 1000})
		})
		if message := fmt.Sprint(err); !strings.Contains(message, target) {
			return fmt.Errorf("switchover returned error=%s; expected a failure that names target=%s", message, target)
		}
		return nil
	})
	r.Finish()
}

// Kafka KIP-966: the last in-sync replica lost unflushed data and was elected again.
func TestIncident06LastSurvivorLosesPower(t *testing.T) {
	t.Parallel()
	restartPrimaryFirst := func(r *faulttest.Run, primary faulttest.Primary) {
		r.Require(r.StartProcesses(primary.ID))
		r.ExpectOutage(outageDuration)
		r.Finish()
	}
	t.Run("voters leave one by one", func(t *testing.T) {
		r := faulttest.Start(t, faulttest.Options{})
		primary := r.WaitForPrimary()
		for _, follower := range slices.Backward(primary.Followers) {
			r.Isolate(follower)
			r.HoldFaults(2500 * time.Millisecond)
		}
		r.Require(r.PowerLoss(primary.ID))
		restartPrimaryFirst(r, primary)
	})
	t.Run("all voters", func(t *testing.T) {
		r := faulttest.Start(t, faulttest.Options{Rate: 5000})
		// A slow fsync leaves writes to lose on every disk.
		r.Require(r.SetDisk(devcluster.TargetNodes, devcluster.Disk{SyncDelay: 50 * time.Millisecond}))
		r.HoldFaults(time.Second)
		primary := r.WaitForPrimary()
		r.Require(r.PowerLoss(devcluster.TargetNodes))
		restartPrimaryFirst(r, primary)
	})
}

// Valkey pull request 885 and Vitess pull request 20831: an empty or half-copied node could win.
func TestIncident07WipedVoterCountsForNothing(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	wiped, holder, behind := primary.Followers[0], primary.Followers[1], primary.Followers[2:]
	// Only three members hold the latest writes, and they die before the other two are removed.
	r.Require(r.Partition([]string{primary.ID, wiped, holder}, append([]string{devcluster.TargetControllers}, behind...)))
	r.WaitForPrimary()
	r.Require(r.Kill(primary.ID, wiped, holder))
	r.DestroyDisk(wiped)
	r.Require(r.Heal())
	r.Require(r.StartProcesses(wiped))
	r.ExpectOutage(outageDuration)
	r.Require(r.StartProcesses(holder))
	r.WaitForSuccessor(primary)
	r.Finish()
}

// Patroni issue 2717 and CloudNativePG issue 1688: the node that started first led with a stale history.
func TestIncident13RestartOrderChoosesNothing(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	first := r.WaitForPrimary()
	r.Require(r.Kill(first.ID))
	second := r.WaitForSuccessor(first)
	others := slices.DeleteFunc(second.Followers, func(id string) bool { return id == first.ID })
	r.Require(r.Partition([]string{second.ID}, []string{devcluster.TargetControllers}))
	r.Require(r.Kill(others[0]))
	r.HoldFaults(time.Second)
	r.Require(r.Kill(devcluster.TargetNodes))
	r.Require(r.Heal())
	r.Require(r.StartProcesses(first.ID, others[0]))
	r.ExpectOutage(outageDuration)
	r.Require(r.StartProcesses(others...))
	r.WaitForSuccessor(second)
	r.Finish()
}

// Vitess issue 18529: failover waited for every replica's backlog.
func TestIncident15LaggingVoterBlocksNoFailover(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	laggingVoter := primary.Followers[0]
	r.Require(r.SetDisk(laggingVoter, devcluster.Disk{IsFrozen: true}))
	r.Require(r.Pause(faulttest.Relay))
	r.HoldFaults(5 * time.Second)
	r.Require(r.Kill(primary.ID))
	if successor := r.WaitForSuccessor(primary); successor.ID == laggingVoter {
		t.Errorf("successor=%s has a frozen disk", successor.ID)
	}
	r.Finish()
}

// electionLinkDelay leaves time to inject a fault between two steps of an election.
const electionLinkDelay = 40 * time.Millisecond

// runElectionUntil slows the voters' links, kills the primary, and returns the first candidate that reports step.
func runElectionUntil(r *faulttest.Run, step shard.EventKind) (candidate faulttest.Primary) {
	for _, id := range listVoters(r) {
		r.ImpairLink(id, nil, devcluster.Link{Delay: electionLinkDelay})
	}
	// The voters slow down one after the other, so the primary may hand over to one that it still knows as fast (F8).
	// Its kill would then start no failover. It knows every delay after two round trips, and each write takes one.
	// A primary that is handing over admits no further write.
	r.WaitForPrimary()
	r.WaitForPrimary()
	primary := r.WaitForPrimary()
	r.Require(r.Kill(primary.ID))
	r.WaitUntil("a voter reports "+string(step), func() bool {
		return slices.ContainsFunc(primary.Followers, func(id string) bool {
			return slices.ContainsFunc(r.GetStatus(id).Events, func(event shard.Event) bool {
				candidate = faulttest.Primary{ID: id, Epoch: event.Epoch}
				return event.Kind == step && (event.Epoch > primary.Epoch || event.Epoch == primary.Epoch && step == shard.EventPrimaryLost)
			})
		})
	})
	return candidate
}

// Vitess pull request 13587: a failover that stopped halfway was never finished.
// The simulator's TestFailoverSurvivesDeathAfterEachStep hits each step exactly.
func TestIncident17HalfFinishedFailoverCompletes(t *testing.T) {
	t.Parallel()
	for _, step := range []shard.EventKind{shard.EventPrimaryLost, shard.EventRevoked, shard.EventEstablished, shard.EventFailover} {
		t.Run(string(step), func(t *testing.T) {
			r := faulttest.Start(t, faulttest.Options{})
			r.Require(r.Kill(runElectionUntil(r, step).ID))
			r.WaitForPrimary()
			r.Finish()
		})
	}
}

// GoCardless, 2017: the primary's disks and its synchronous replica failed together.
func TestIncident18PrimaryAndAcknowledgerFailTogether(t *testing.T) {
	t.Parallel()
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone} {
		t.Run(string(rule), func(t *testing.T) {
			r := faulttest.Start(t, configureCluster(func(cluster *config.Cluster) { cluster.Rule = rule }))
			primary := r.WaitForPrimary()
			voter := primary.Followers[0]
			r.Require(r.Partition([]string{primary.ID, voter}, nil))
			r.Require(r.Kill(primary.ID, voter))
			r.DestroyDisk(primary.ID)
			r.Require(r.Heal())
			// Under cross_zone, these two alone may hold an acknowledged write.
			if rule == durability.CrossZone {
				r.ExpectOutage(outageDuration)
				r.MarkOutage(func() {
					_, err := r.WaitForShard(r.NewContext(faulttest.RecoveryTimeout), 0, func(status adminapi.ShardStatus) bool {
						return slices.ContainsFunc(status.Warnings, func(warning string) bool {
							_, missing, _ := strings.Cut(warning, "missing voters: ")
							return strings.Contains(missing, primary.ID) && strings.Contains(missing, voter)
						})
					})
					r.Require(err)
				})
				r.Require(r.StartProcesses(voter))
			}
			r.WaitForSuccessor(primary)
			r.Finish()
		})
	}
}

// Cloudflare, 2020: one half-working link caused endless elections.
func TestIncident22PartialLinkFailureKeepsPrimary(t *testing.T) {
	for name, injectFault := range map[string]func(r *faulttest.Run, primary, voter []string) error{
		"cut to a voter":   func(r *faulttest.Run, primary, voter []string) error { return r.PartitionOneWay(primary, voter) },
		"cut from a voter": func(r *faulttest.Run, primary, voter []string) error { return r.PartitionOneWay(voter, primary) },
		"cut both ways":    func(r *faulttest.Run, primary, voter []string) error { return r.Partition(primary, voter) },
		"dead controllers": func(r *faulttest.Run, _, _ []string) error { return r.Kill(devcluster.TargetControllers) },
		"slow and lossy": func(r *faulttest.Run, primary, voter []string) error {
			r.ImpairLink(primary[0], voter, devcluster.Link{Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 10})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := faulttest.Start(t, timedOptions)
			r.RunInOneEpoch(func(primary faulttest.Primary) error {
				r.ExpectMaxWriteGap(maxFailoverGap, func() {
					r.Require(injectFault(r, []string{primary.ID}, primary.Followers[:1]))
					r.HoldFaults(6 * time.Second)
					r.Recover()
				})
				return nil
			})
			r.Finish()
		})
	}
}

// Valkey issue 3996: two requests for a failover disrupted each other.
func TestIncident23FailoverRequestsCollide(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	primary := r.WaitForPrimary()
	drain := adminapi.Request{Kind: adminapi.KindDrain, Target: primary.ID}
	switchover := nodeapi.SwitchoverRequest{Epoch: primary.Epoch}
	primaryAddress := r.GetNode(primary.ID).Admin.Address
	var requests sync.WaitGroup
	// Any of these may win, and the others fail.
	for range 2 {
		requests.Go(func() { _, _ = r.Execute(drain) })
		requests.Go(func() { _, _ = r.Execute(adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0)}) })
		requests.Go(func() { _, _ = r.NodeAPI.Switchover(t.Context(), primaryAddress, switchover) })
	}
	r.Require(r.Kill(primary.ID))
	r.WaitForSuccessor(primary)
	requests.Wait()

	r.RunInOneEpoch(func(successor faulttest.Primary) error {
		if result, err := r.NodeAPI.Switchover(t.Context(), r.GetNode(successor.ID).Admin.Address, switchover); err == nil {
			t.Errorf("a repeated switchover gave result=%+v; expected a refusal", result)
		}
		_, err := r.Execute(drain)
		return err
	})
	r.RemoveFaults()
	_, err := r.Execute(adminapi.Request{Kind: adminapi.KindUndrain, Target: primary.ID})
	r.Require(err)
	r.Finish()
}
