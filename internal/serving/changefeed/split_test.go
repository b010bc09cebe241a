package changefeed

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
)

// newForkedLog adds to newLog the frame 3:21 with which shard 7 gives slots to shard 8, the transaction 3:22, and the configuration 3:23.
func newForkedLog(t *testing.T, isImposed bool) *wal.Log {
	log := newLog(t)
	fork := split.Fork{Last: gtid.GTID{Epoch: 3, Sequence: 21}, IsImposed: isImposed}
	fork.Split = split.Split{ID: "id", Source: 7, Child: 8, Slots: hashslot.Ranges{{First: 5, Last: 9}}, ChildEpoch: gtid.Epoch(3).DrawForkEpoch()}
	if isImposed {
		fork.Last.Sequence--
	}
	configuration := durability.Configuration{Primary: "v1", AckSet: []durability.Member{{ID: "v1"}}, Rule: durability.Majority}
	membership := durability.Membership{Epoch: 3, Current: configuration, Ownership: split.NewOwnership(7, 1, []split.Fork{fork})}
	var builder writeset.Builder
	builder.Delete([]byte("key"))
	builder.EndTransaction()
	add := func(kind frame.Kind, payload []byte) error {
		return log.Append(frame.Build(log.Last(), frame.Header{Kind: kind, Epoch: 3, Count: 1}, payload))
	}
	encoded := membership.Encode("v1")
	if err := errors.Join(add(frame.KindConfiguration, encoded), add(frame.KindTransactions, builder.Bytes()), add(frame.KindConfiguration, encoded), log.Sync()); err != nil {
		t.Fatal(err)
	}
	return log
}

func TestReadAcrossSplit(t *testing.T) {
	const splitText = `"writes":[],"splits":[{"shard":8,"slots":[[5,9]],"after":"8:0:0"}]}`
	tokenPattern := regexp.MustCompile(`(?m)^\{"token":"([\d:]+)"`)
	for _, isImposed := range []bool{false, true} {
		log := newForkedLog(t, isImposed)
		for _, testCase := range []struct {
			name                         string
			shard                        int
			after                        string
			followsSplits                bool
			expectedTokens, expectedLast string
			expectedError                error
		}{
			{"stops before the fork", 7, "3:19", false, "7:3:20", "3:20", nil},
			{"refuses at the fork", 7, "3:20", false, "", "0:0", ErrSplit},
			{"has one line for the fork", 7, "3:19", true, "7:3:20 7:3:21 7:3:22", "3:23", nil},
			{"resumes after that line", 7, "3:21", false, "7:3:22", "3:23", nil},
			{"child without a token", 8, "", false, "8:3:22", "3:23", nil},
			{"child from its start", 8, "0:0", false, "8:3:22", "3:23", nil},
			{"child from an inherited token", 8, "3:16", false, "8:3:22", "3:23", nil},
			{"child from a foreign token", 8, "2:15", false, "", "0:0", ErrForeignToken},
		} {
			request := Request{Shard: testCase.shard, FollowsSplits: testCase.followsSplits, MaxCount: 9, MaxSize: 9999}
			if after, err := gtid.Parse(testCase.after); err == nil {
				request.After = &after
			}
			batch, err := Read(log, 23, request)
			var tokens []string
			for _, match := range tokenPattern.FindAllSubmatch(batch.Lines, -1) {
				tokens = append(tokens, string(match[1]))
			}
			if strings.Join(tokens, " ") != testCase.expectedTokens || batch.Count != len(tokens) || batch.Last.String() != testCase.expectedLast ||
				!errors.Is(err, testCase.expectedError) || strings.Contains(string(batch.Lines), splitText) != testCase.followsSplits {
				t.Errorf("is_imposed=%t: %s: last=%s, error=%v and lines=%s; expected %+v", isImposed, testCase.name, batch.Last, err, batch.Lines, testCase)
			}
		}
	}
}
