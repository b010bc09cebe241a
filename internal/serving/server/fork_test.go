package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// moveSlot makes the routes say that the shard child has the slot of key.
func (f *fixture) moveSlot(key string, child int) {
	routes, slot := f.routes.Load().Clone(), hashslot.Compute([]byte(key))
	routes.MergeSlots(routes.Slots.Assign(child, hashslot.Ranges{{First: slot, Last: slot}}))
	if child > 1 {
		routes.Shards[child].Primary, routes.Shards[child].Nodes = "child", []topology.NodeSpec{newNodeSpec("child", shard.RoleVoter, "home")}
	}
	f.routes.Store(routes)
}

func TestQueuedRequestIsRedirectedToChild(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		resume := f.pauseReplication()
		f.RequestFork(1, 2, "{a}")
		synctest.Wait()
		c := f.connect().send("INCR {a}", "INCR {d}")
		c.expectNoReply()
		f.moveSlot("{a}", 2)
		resume()
		c.expectReplies("-MOVED 15495 child:6379", "1")
	})
}

func TestChildAcceptsTokensOfItsSource(t *testing.T) {
	runReplica(t, func(f *fixture) {
		fork := split.Fork{Split: split.Split{Child: 1, Slots: hashslot.Ranges{{First: 15495, Last: 15495}}}, Last: gtid.GTID{Epoch: 1, Sequence: 2}}
		f.Update(func(progress *shard.Progress) {
			progress.CommittedOwnership = split.NewOwnership(1, 1, []split.Fork{fork})
		})
		f.connect().send("READAFTER {a} 0:1:2 GET {a}", "READAFTER {a} 0:9:500 GET {a}", "READAFTER {a} 7:1:2 GET {a}", "READAFTER {a} 7:9:500 GET {a}").
			expectReplies("1", "1", "1", "-ERR token=7:9:500 is not from")
	})
}

func TestLaterGenerationOfAnotherClusterIsNotTakenForTheFork(t *testing.T) {
	runReplica(t, func(f *fixture) {
		fork := split.Fork{Split: split.Split{Child: 1, Slots: hashslot.Ranges{{First: 15495, Last: 15495}}}, Last: gtid.GTID{Epoch: 1, Sequence: 2}}
		f.Update(func(progress *shard.Progress) {
			progress.CommittedOwnership = split.NewOwnership(1, 1, []split.Fork{fork})
		})
		ownEpoch := fork.Last.Epoch.NextGeneration() + 1<<30
		var requests []string
		for _, epoch := range []gtid.Epoch{ownEpoch - 1<<29, ownEpoch, ownEpoch + 9, ownEpoch + 1<<29, ownEpoch.NextGeneration() + 1<<30} {
			requests = append(requests, fmt.Sprintf("READAFTER {a} 0:%d:500 GET {a}", epoch))
		}
		f.connect().send(requests[1]).expectReplies("-STALE")
		routes := f.routes.Load().Clone()
		routes.Shards[0].Epoch = ownEpoch + 3
		f.routes.Store(routes)
		for index, expected := range []string{"-STALE", "1", "1", "-STALE", "-STALE"} {
			f.connect().send(requests[index]).expectReplies(expected)
		}
	})
}

func TestReplicaWithoutForkDoesNotDenyTokenOfChild(t *testing.T) {
	runReplica(t, func(f *fixture) {
		request := fmt.Sprintf("READAFTER {a} 2:%d:9 GET {a}", gtid.Epoch(2).DrawForkEpoch())
		time.Sleep(time.Millisecond)
		c := f.connect().send(request)
		time.Sleep(tokenTimeout)
		c.expectReplies("-STALE")

		c.send(request).expectNoReply()
		f.moveSlot("{a}", 2)
		f.Update(func(progress *shard.Progress) { progress.CurrentAt = time.Now() })
		time.Sleep(currencyPollInterval)
		c.expectReplies("-MOVED 15495 child:6379")
	})
}

func TestChildHoldsRequestUntilTheForkArrives(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		routes := newTestRoutes()
		routes.Shards[1].Source = &topology.SplitSource{}
		f.routes.Store(routes)
		f.Update(func(progress *shard.Progress) { progress.AwaitsFork = true })
		c := f.connect().send("INCR {b}")
		time.Sleep(forkTimeout)
		c.expectReplies(movedToForeign)

		c.send("INCR {b}").expectNoReply()
		routes = routes.Clone()
		routes.Slots = hashslot.NewEvenMap(1).Assign(1, hashslot.Ranges{{First: 0, Last: hashslot.Count - 1}})
		f.routes.Store(routes)
		f.Update(func(progress *shard.Progress) { progress.AwaitsFork = false })
		time.Sleep(forkPollInterval)
		c.expectReplies("1")
	})
}
