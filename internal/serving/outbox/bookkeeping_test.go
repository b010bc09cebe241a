package outbox_test

import (
	"testing"
	"time"

	"example.com/cascade/internal/serving/command"
)

// A write that counted as load would give every shard the short election timeout, under which the next primary is lost.
func TestChangeOfPrimaryCausesOnlyBookkeeping(t *testing.T) {
	c := newCluster(t)
	var bookkeepingCounts, loadCounts [shardCount]int
	c.onCommit = func(s *testShard) {
		if payload := s.store.Pending(); !command.IsBookkeeping(payload) {
			loadCounts[s.index]++
		} else if len(payload) > 0 {
			bookkeepingCounts[s.index]++
		}
	}
	c.expect("TRANSFER {0}there {0}a {1}a 1", "*3 ok @0 @1")
	c.expect("TRANSFER {1}back {1}a {0}a 1", "*3 ok @1 @0")
	if c.run(5 * time.Second); loadCounts[0] == 0 || loadCounts[1] == 0 {
		t.Fatalf("load_counts=%v, expected that both credits are load", loadCounts)
	}
	bookkeepingCounts, loadCounts = [shardCount]int{}, [shardCount]int{}
	c.failOver(0)
	c.shards[1].dispatcher.HandleReconnect(0)
	if c.run(5 * time.Second); loadCounts != [shardCount]int{} || bookkeepingCounts[1] == 0 {
		t.Errorf("load_counts=%v and bookkeeping_counts=%v, expected bookkeeping on shard 1, and no load", loadCounts, bookkeepingCounts)
	}
}
