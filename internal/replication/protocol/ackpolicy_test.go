package protocol

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
)

func TestAckSetPolicy(t *testing.T) {
	const duration = 3 * time.Second
	var (
		current = followerHealth{isPlanned: true, isMember: true, isCaughtUp: true}
		lagging = followerHealth{isPlanned: true, isMember: true, isAwaited: true}
		silent  = followerHealth{isPlanned: true, isMember: true, isAwaited: true, silence: duration}
		spare   = followerHealth{isPlanned: true, isCaughtUp: true}
		drained = followerHealth{isCaughtUp: true, isMember: true}
	)
	// The followers are named a to d.
	for _, testCase := range []struct {
		name              string
		followers         []followerHealth
		blockedDuration   time.Duration
		expectedFollowers string
	}{
		{"spare voter is added", []followerHealth{current, current, current, spare}, 0, "abcd"},
		{"lagging members stay", []followerHealth{current, current, lagging, lagging}, 0, "abcd"},
		{"blocking member is removed", []followerHealth{current, current, current, lagging}, duration, "abc"},
		{"silent members are removed", []followerHealth{current, silent, silent, silent}, duration, "a"},
		{"slow primary", []followerHealth{lagging, lagging, lagging, silent}, duration, "abcd"},
		{"isolated primary", []followerHealth{silent, silent, silent, silent}, duration, "abcd"},
		{"unevenly shared link", []followerHealth{current, lagging, silent, silent}, duration, "abcd"},
		{"silent member is removed while slow commits continue", []followerHealth{current, lagging, lagging, silent}, 800 * time.Millisecond, "abc"},
		{"drain leaves three", []followerHealth{current, current, drained, drained}, 0, "ab"},
		{"drained voters stay if the rule needs them", []followerHealth{drained, drained, drained, drained}, 0, "abcd"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			for index := range testCase.followers {
				testCase.followers[index].member.ID = string(rune('a' + index))
			}
			policy := ackSetPolicy{failureTimeout: 300 * time.Millisecond}
			members := policy.selectMembers(ackSetView{
				now: duration, blockedDuration: testCase.blockedDuration, followers: testCase.followers,
				isViable: func(members []durability.Member) bool { return len(members) >= 2 },
			})
			actual := strings.Join(slices.Sorted(slices.Values(durability.ListIDs(members))), "")
			if actual != testCase.expectedFollowers {
				t.Errorf("followers=%s, expected %s", actual, testCase.expectedFollowers)
			}
		})
	}
}
