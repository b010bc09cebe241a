package checker

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
)

func TestTokenNamesChildOnlyAfterFork(t *testing.T) {
	beforeFork := gtid.GTID{Epoch: 1, Sequence: 5}
	afterFork := gtid.GTID{Epoch: beforeFork.Epoch.ComputeForkEpoch(0), Sequence: 9}
	for _, testCase := range []struct {
		token                     gtid.Token
		followsSplits, isAccepted bool
	}{
		{gtid.Token{Shard: 1, GTID: beforeFork}, true, true},
		{gtid.Token{Shard: 2, GTID: beforeFork}, true, false},
		{gtid.Token{Shard: 2, GTID: afterFork}, true, true},
		{gtid.Token{Shard: 2, GTID: afterFork}, false, false},
		{gtid.Token{Shard: 0, GTID: afterFork}, true, false},
	} {
		err := (&workload{shard: 1, followsSplits: testCase.followsSplits}).decodeToken(new(Operation), testCase.token.String())
		c := checker{record: &Record{FollowsSplits: testCase.followsSplits}}
		isSame := c.isSameToken(testCase.token.String(), gtid.Token{Shard: 1, GTID: testCase.token.GTID}.String())
		if (err == nil) != testCase.isAccepted || isSame != testCase.isAccepted {
			t.Errorf("token=%s follows_splits=%t has error=%v and is_same=%t, expected is_accepted=%t", testCase.token, testCase.followsSplits, err, isSame, testCase.isAccepted)
		}
	}
}

func TestTokenNamesShardWhoseFeedHasIt(t *testing.T) {
	fork := gtid.GTID{Epoch: 1, Sequence: 8}
	write := gtid.GTID{Epoch: fork.Epoch.ComputeForkEpoch(0), Sequence: 9}
	source := FeedRun{After: fork, Last: gtid.GTID{Epoch: 1, Sequence: 20}}
	child := FeedRun{ShardOffset: 1, After: fork, Last: write, Changes: []FeedChange{{Payment: Payment{GTID: write}}}}
	childWithGap := FeedRun{ShardOffset: 1, After: fork, Last: write}
	for name, testCase := range map[string]struct {
		shardOffset int
		feeds       []FeedRun
		isValid     bool
	}{
		"the child":           {1, []FeedRun{source, child}, true},
		"the source":          {0, []FeedRun{source, child}, false},
		"a later shard":       {2, []FeedRun{source, child}, false},
		"gap in child's feed": {1, []FeedRun{source, childWithGap}, false},
	} {
		c := checker{record: &Record{FollowsSplits: true, Feeds: testCase.feeds}, Report: &Report{ViolationCounts: map[Promise]int{}}}
		c.operations = []*Operation{{Kind: KindSetRegister, Outcome: OutcomeOK, GTID: write, ShardOffset: testCase.shardOffset}}
		c.checkFeeds()
		if c.checkTokenShards(); (len(c.Violations) == 0) != testCase.isValid {
			t.Errorf("%s: violations=%v; expected is_valid=%t", name, c.Violations, testCase.isValid)
		}
	}
}

func TestForeignTokenHasFutureEpochUnlessChildMayServeIt(t *testing.T) {
	for _, testCase := range []struct {
		hasSpareNodes bool
		shardOffset   int
		expected      gtid.Epoch
	}{{false, 0, 6}, {false, 1, 6}, {true, 0, 4}, {true, 1, 6}} {
		w := newWorkload(Options{ShardCount: 1, FollowsSplits: true, HasSpareNodes: testCase.hasSpareNodes})
		w.lastAcknowledged, w.shardOffset = gtid.GTID{Epoch: 5, Sequence: 9}, testCase.shardOffset
		if actual := w.generateOperation([]Kind{KindForeignRead}).GTID.Epoch; actual != testCase.expected {
			t.Errorf("%+v has epoch=%d", testCase, actual)
		}
	}
}
