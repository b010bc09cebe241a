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
		current  = followerHealth{isMember: true, isCaughtUp: true}
		lagging  = followerHealth{isMember: true, isAwaited: true}
		silent   = followerHealth{isMember: true, isAwaited: true, silence: duration}
		spare    = followerHealth{isCaughtUp: true}
		moving   = followerHealth{isMember: true, isCaughtUp: true, placement: placementMoved}
		moved    = followerHealth{placement: placementMoved, silence: duration}
		recalled = followerHealth{isCaughtUp: true, placement: placementMoved}
		drained  = followerHealth{isMember: true, isCaughtUp: true, placement: placementExcluded}
	)
	// The followers are named a to d.
	for _, testCase := range []struct {
		name                string
		followers           []followerHealth
		blockedDuration     time.Duration
		expectedFollowers   string
		expectedNeedsVoters bool
	}{
		{"spare voter is added", []followerHealth{current, current, current, spare}, 0, "abcd", false},
		{"lagging members stay", []followerHealth{current, current, lagging, lagging}, 0, "abcd", false},
		{"blocking member is removed", []followerHealth{current, current, current, lagging}, duration, "abc", false},
		{"silent members are removed", []followerHealth{current, silent, silent, silent}, duration, "a", true},
		{"slow primary", []followerHealth{lagging, lagging, lagging, silent}, duration, "abcd", true},
		{"isolated primary", []followerHealth{silent, silent, silent, silent}, duration, "abcd", true},
		{"unevenly shared link", []followerHealth{current, lagging, silent, silent}, duration, "abcd", true},
		{"one of three moves proceeds", []followerHealth{current, moving, moving, moving}, 0, "acd", false},
		{"moved voter is recalled", []followerHealth{current, current, silent, moved}, 0, "ab", true},
		{"member is preferred to a recalled voter", []followerHealth{current, current, recalled, moving}, 0, "abd", false},
		{"drain leaves three", []followerHealth{current, current, drained, drained}, 0, "ab", true},
		{"drained voters stay if the rule needs them", []followerHealth{drained, drained, drained, drained}, 0, "abcd", true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			for index := range testCase.followers {
				testCase.followers[index].member.ID = string(rune('a' + index))
			}
			policy := ackSetPolicy{failureTimeout: 300 * time.Millisecond}
			members, needsVoters := policy.selectMembers(ackSetView{
				now: duration, blockedDuration: testCase.blockedDuration, followers: testCase.followers, voterCount: 5,
				isViable: func(members []durability.Member) bool { return len(members) >= 2 },
			})
			actual := strings.Join(slices.Sorted(slices.Values(durability.ListIDs(members))), "")
			if actual != testCase.expectedFollowers || needsVoters != testCase.expectedNeedsVoters {
				t.Errorf("followers=%s needs_voters=%t; expected %s and %t", actual, needsVoters, testCase.expectedFollowers, testCase.expectedNeedsVoters)
			}
		})
	}
}
