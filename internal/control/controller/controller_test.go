package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

func (s *simulation) setSwitchoverHook(hook func(context.Context) error) {
	for _, shard := range s.Shards {
		shard.Change(s.ctx, func() { shard.OnSwitchover = hook })
	}
}

func TestDrainIsLimitedAndResumesOnAnotherController(t *testing.T) {
	const shardCount = 3 * (maxConcurrentSteps + 2) // Zone a has twelve primaries.
	s := startSimulation(t, newSmallCluster(t, shardCount), nil)
	before := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards
	started := make(chan struct{}, 10*shardCount)
	s.setSwitchoverHook(func(ctx context.Context) error {
		started <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	})
	operation, err := s.client.Submit(s.ctx, adminapi.Request{Kind: adminapi.KindDrain, Target: "a"})
	if err != nil {
		t.Fatal(err)
	}
	for range maxConcurrentSteps {
		<-started
	}
	if last, err := s.store.ReadShard(s.ctx, shardCount-1); err != nil || last.Layout.Nodes["s29-v1"].Drained {
		t.Errorf("the last shard was drained, or err=%v, while %d steps were blocked", err, maxConcurrentSteps)
	}

	leader := s.waitForStatus(func(status adminapi.Status) bool { return status.Leader != "" }).Leader
	s.stops[leader]()
	s.setSwitchoverHook(nil)
	if _, err := s.client.Wait(s.ctx, operation, nil); err != nil {
		t.Fatal(err)
	}
	for _, shard := range s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Converged }).Shards {
		primary, _ := shard.FindNode(shard.Primary)
		previous, _ := shard.FindNode(before[shard.ID].Primary)
		if wasInZone := previous.Zone == "a"; primary.Zone == "a" || len(shard.AckSet) != 3 || (shard.Epoch == before[shard.ID].Epoch+1) != wasInZone {
			t.Errorf("shard=%d has primary=%s, epoch=%d and ack_set=%v; expected one switchover if its primary was in zone a, else none",
				shard.ID, shard.Primary, shard.Epoch, shard.AckSet)
		}
	}
	if events := s.waitForEvents(adminapi.EventFilter{Kinds: []string{"drain"}}, 1); len(events) != 1 || len(events[0].Shards) != shardCount {
		t.Errorf("events=%+v; expected one drain of every shard", events)
	}
}

func TestSwitchoverNamesPrimaryThatFailoverChose(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	before := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards[0]
	planned := s.execute(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), DryRun: true}).Steps[0].Successor
	s.setSwitchoverHook(func(context.Context) error {
		failing := s.Shards[0]
		failing.Change(s.ctx, func() { failing.IsDown[before.Primary], failing.IsDown[planned] = true, true })
		return errors.New("the primary has failed")
	})
	step := s.execute(adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}).Steps[0]
	primary := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards[0].Primary
	if step.Successor != primary || !slices.Contains(step.Changes, primary+" became the primary instead") {
		t.Errorf("successor=%s with changes=%q; expected primary=%s", step.Successor, step.Changes, primary)
	}
}

func TestDrainOutlastsRefusalsOfDeposedPrimary(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	primary, failing := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards[0].Primary, s.Shards[0]
	getFirstRefusalTime := sync.OnceValue(time.Now)
	s.setSwitchoverHook(func(context.Context) error {
		isPublished := time.Since(getFirstRefusalTime()) > planner.RefusalTimeout+time.Second
		failing.Change(s.ctx, func() { failing.DeposedID, failing.IsDown[primary] = primary, isPublished })
		if isPublished {
			failing.Change(s.ctx, func() { failing.DeposedID, failing.IsDown[primary] = "", false })
		}
		return fmt.Errorf("%w: the epoch has ended", protocol.ErrSwitchoverRefused)
	})
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: primary})
}

func TestDrainOutlastsRefusalsOfWorkingPrimary(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	primary := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards[0].Primary
	getFirstRefusalTime := sync.OnceValue(time.Now)
	s.setSwitchoverHook(func(context.Context) error {
		if time.Since(getFirstRefusalTime()) > planner.RefusalTimeout+time.Second {
			return nil
		}
		return fmt.Errorf("%w: every voter lags", protocol.ErrSwitchoverRefused)
	})
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: primary})
}

func TestStepFailsAfterRefusalOfNamedTargetOrFailedSwitchover(t *testing.T) {
	for name, request := range map[string]adminapi.Request{
		"named target":      {Kind: adminapi.KindSwitchover, Shard: new(0), To: "s0-v3"},
		"failed switchover": {Kind: adminapi.KindSwitchover, Shard: new(0)},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, newSmallCluster(t, 1), nil)
			s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable })
			var callCount atomic.Int32
			s.setSwitchoverHook(func(context.Context) error {
				if request.To == "" && callCount.Add(1)%2 == 1 {
					return errors.New("the switchover did not start a new epoch")
				}
				return fmt.Errorf("%w: the target lags", protocol.ErrSwitchoverRefused)
			})
			if operation, err := s.client.Execute(s.ctx, request, nil); operation.State != adminapi.StateFailed || !strings.Contains(err.Error(), "refused the switchover") {
				t.Errorf("the operation has state=%s and error=%v; expected the primary's refusal before the timeout", operation.State, err)
			}
		})
	}
}

func TestRequestsAreIdempotentAndAudited(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	before := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards
	request := adminapi.Request{ID: "once", Kind: adminapi.KindSwitchover, Shard: new(0), Reason: "kernel upgrade", DryRun: true}
	preview := s.execute(request)
	request.DryRun = false
	s.execute(request)
	s.execute(request)
	s.execute(adminapi.Request{Kind: adminapi.KindBootstrap})
	if shard, err := s.client.GetShardStatus(s.ctx, 0); err != nil || shard.Epoch != before[0].Epoch+1 || shard.Primary != preview.Steps[0].Successor {
		t.Errorf("status=%+v, %v; expected one switchover to %s", shard, err, preview.Steps[0].Successor)
	}

	for expectedReason, refused := range map[string]adminapi.Request{
		"another request":    {ID: "once", Kind: adminapi.KindPause, Shard: new(0)},
		"writes would stop":  {Kind: adminapi.KindDrain, Target: "home"},
		"no host, zone":      {Kind: adminapi.KindUndrain, Target: "absent"},
		"no node=":           {Kind: adminapi.KindReparent, Nodes: []string{"absent"}, To: "s0-v1"},
		"no shard=9":         {Kind: adminapi.KindPause, Shard: new(9)},
		"needs the field":    {Kind: adminapi.KindSetRule, Shard: new(0)},
		"does not take":      {Kind: adminapi.KindRebalance, Target: "a"},
		"unknown durability": {Kind: adminapi.KindSetRule, Shard: new(0), Rule: "asynchronous"},
		"unknown operation":  {Kind: "absent"},
		"is working":         {Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true},
	} {
		if _, err := s.client.Submit(s.ctx, refused); !jsonhttp.IsRefusal(err) || !strings.Contains(err.Error(), expectedReason) {
			t.Errorf("%v returned %v; expected a refusal with %q", refused, err, expectedReason)
		}
	}

	events := s.waitForEvents(adminapi.EventFilter{Shard: new(0), Kinds: []string{"switchover", "drain"}}, 3)
	byNode := slices.IndexFunc(events, func(event adminapi.Event) bool {
		return event.Actor == preview.Steps[0].Successor && event.DurationMs == 250
	})
	byOperator := slices.IndexFunc(events, func(event adminapi.Event) bool { return event.OperationID == "once" && event.Reason == request.Reason })
	if len(events) != 3 || byNode < 0 || byOperator < 0 || events[2].Outcome != adminapi.StateRefused {
		t.Errorf("events=%+v; expected the node's switchover, the operator's, and then the refused drain", events)
	}
}

func TestOperationFailsTimesOutOrIsCanceled(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	request := adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: "s0-v3"}
	s.setSwitchoverHook(func(context.Context) error { return errors.New("the target lags") })
	if operation, err := s.client.Execute(s.ctx, request, nil); operation.State != adminapi.StateFailed || !strings.Contains(err.Error(), "the target lags") {
		t.Errorf("a switchover that the primary refuses returned %v", err)
	}

	var blockedCount atomic.Int32
	s.setSwitchoverHook(func(ctx context.Context) error {
		blockedCount.Add(1)
		defer blockedCount.Add(-1)
		<-ctx.Done()
		return ctx.Err()
	})
	request.TimeoutMs = 300
	if operation, err := s.client.Execute(s.ctx, request, nil); operation.State != adminapi.StateFailed || !strings.Contains(err.Error(), "timeout=300ms") {
		t.Errorf("a switchover that does not end returned %v", err)
	}

	s.waitUntil("the expired request to end", func() bool { return blockedCount.Load() == 0 })
	request.TimeoutMs, request.ID = 0, "canceled"
	if _, err := s.client.Submit(s.ctx, request); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("the switchover to start", func() bool { return blockedCount.Load() == 1 })
	if operation, err := s.client.Cancel(s.ctx, request.ID); err != nil || operation.State != adminapi.StateCanceled {
		t.Errorf("Cancel() = %+v, %v", operation, err)
	}
	s.waitUntil("the leader to stop the switchover", func() bool { return blockedCount.Load() == 0 })
}

func TestTreeIsRepairedAndFailoverIsAudited(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	before := s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Writable }).Shards
	shardView := s.Shards[0]
	shardView.Change(s.ctx, func() { shardView.IsDown["s0-east-relay1"], shardView.IsDown["s0-v1"] = true, true })
	s.waitForShards(func(shard adminapi.ShardStatus) bool {
		first, _ := shard.FindNode("s0-east-reader1")
		second, _ := shard.FindNode("s0-east-reader2")
		return shard.Writable && first.Parent == "s0-east-relay2" && second.Parent == "s0-east-relay2"
	})
	var routes atomic.Pointer[topology.Routes]
	routes.Store(topology.NewRoutes(1))
	go s.store.WatchRoutes(s.ctx, nil, routes.Store)
	s.waitUntil("routes without the dead nodes", func() bool {
		return slices.Equal(routes.Load().Shards[0].Unavailable, []string{"s0-east-relay1", "s0-v1"})
	})
	if event := s.waitForEvents(adminapi.EventFilter{Kinds: []string{adminapi.EventTreeRepaired}}, 1)[0]; !strings.Contains(event.Reason, "s0-east-relay1 is unreachable") {
		t.Errorf("event=%+v; expected the dead relay as its reason", event)
	}
	s.waitUntil("the failover's event", func() bool {
		events := s.waitForEvents(adminapi.EventFilter{Kinds: []string{string(shard.EventFailover)}, Limit: 1}, 1)
		return events[0].Epoch == before[0].Epoch+1 && events[0].DurationMs == 250
	})
	shardView.Change(s.ctx, func() { clear(shardView.IsDown) })
	s.waitUntil("routes with every node", func() bool { return len(routes.Load().Shards[0].Unavailable) == 0 })
}

func TestStatusNamesSilentNodes(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	shard := s.Shards[0]
	shard.Change(s.ctx, func() { shard.IsSilent["s0-v1"], shard.IsSilent["s0-v3"] = true, true })
	status := s.waitForShards(func(shard adminapi.ShardStatus) bool { return !shard.Writable }).Shards[0]
	if primary, _ := status.FindNode("s0-v1"); primary.State != adminapi.StateUnreachable || !strings.Contains(status.Warnings[0], "missing voters: s0-v1, s0-v3") {
		t.Errorf("status=%+v; expected both silent voters to be named", status)
	}
}

func TestDrainWaitsForPrimary(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	shard := s.Shards[0]
	shard.Change(s.ctx, func() { shard.IsSilent["s0-v1"] = true })
	s.waitForShards(func(shard adminapi.ShardStatus) bool { return !shard.Writable })
	failover := time.AfterFunc(planner.RefusalTimeout/3, func() { shard.Change(s.ctx, func() { shard.IsDown["s0-v1"] = true }) })
	defer failover.Stop()
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: "s0-v1"})
}

// A refusal would make verify fail whenever it meets an election, however short.
func TestVerifyWaitsForPrimaryBeforeFailing(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 1), nil)
	shard := s.Shards[0]
	shard.Change(s.ctx, func() { shard.IsSilent["s0-v1"] = true })
	s.waitForShards(func(shard adminapi.ShardStatus) bool { return !shard.Writable })
	operation, err := s.client.Execute(s.ctx, adminapi.Request{Kind: adminapi.KindVerify}, nil)
	if operation.State != adminapi.StateFailed || !strings.Contains(operation.Result, "no working primary") {
		t.Errorf("verify returned %+v, %v; expected it to be accepted, and to fail for lack of a primary", operation, err)
	}
}

func TestVerifyReportsDivergentAndMissingNodes(t *testing.T) {
	s := startSimulation(t, newSmallCluster(t, 3), nil)
	s.Shards[1].Change(s.ctx, func() { s.Shards[1].IsDivergent["s1-east-reader2"] = true })
	s.Shards[2].Change(s.ctx, func() { s.Shards[2].IsSilent["s2-east-reader1"] = true })
	operation, err := s.client.Execute(s.ctx, adminapi.Request{Kind: adminapi.KindVerify}, nil)
	if err == nil || operation.State != adminapi.StateFailed {
		t.Fatalf("verify returned %+v, %v; expected a failure", operation, err)
	}
	for index, expected := range []struct {
		state                 adminapi.State
		divergent, unverified int
	}{{adminapi.StateSucceeded, 0, 0}, {adminapi.StateFailed, 1, 0}, {adminapi.StateFailed, 0, 1}} {
		step := operation.Steps[index]
		if report := step.Verification; step.State != expected.state || len(report.Divergent) != expected.divergent || len(report.Unverified) != expected.unverified {
			t.Errorf("shard=%d is %s with %+v; expected %+v", index, step.State, report, expected)
		}
	}
}
