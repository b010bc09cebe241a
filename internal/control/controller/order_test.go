package controller

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

// The earlier operation reaches its last shards only after the later one has changed them.
func TestLaterOperationWinsOverStepsThatStartLate(t *testing.T) {
	const shardCount = maxConcurrentSteps + 1
	s := startSimulation(t, newSmallCluster(t, shardCount), nil)
	setDown := func(isDown bool) {
		for id, shard := range s.Shards {
			shard.Change(s.ctx, func() { shard.IsDown[fmt.Sprintf("s%d-east-reader1", id)] = isDown })
		}
	}
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: "east-reader1"})
	setDown(true)
	s.waitForEvents(adminapi.EventFilter{Kinds: []string{adminapi.EventNodeUnreachable}}, shardCount)
	earlier, err := s.client.Submit(s.ctx, adminapi.Request{Kind: adminapi.KindUndrain, Target: "east-reader1"})
	if err != nil {
		t.Fatal(err)
	}
	lastID := fmt.Sprintf("s%d-east-reader1", shardCount-1)
	s.execute(adminapi.Request{Kind: adminapi.KindDrain, Target: lastID})
	setDown(false)
	if _, err := s.client.Wait(s.ctx, earlier, nil); err == nil || !strings.Contains(err.Error(), "superseded") {
		t.Errorf("the earlier operation returned %v; expected it to be superseded", err)
	}
	if stored, err := s.store.ReadShard(s.ctx, shardCount-1); err != nil || !stored.Layout.Nodes[lastID].Drained {
		t.Errorf("node=%+v, %v; expected it to stay drained", stored.Layout.Nodes[lastID], err)
	}
}
