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
