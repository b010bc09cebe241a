package ackset

import (
	"slices"
	"testing"
	"time"
)

func TestMonitorBlamesMembersOnlyBesideResponsivePrimary(t *testing.T) {
	const duration = 3 * time.Second
	const working, suspected, failed = StateWorking, StateSilent, StateFailed
	var (
		current = FollowerHealth{IsMember: true, IsCaughtUp: true}
		lagging = FollowerHealth{IsMember: true, IsAwaited: true}
		silent  = FollowerHealth{IsMember: true, IsAwaited: true, Silence: duration}
		spare   = FollowerHealth{IsCaughtUp: true}
	)
	for _, testCase := range []struct {
		name            string
		followers       []FollowerHealth
		blockedDuration time.Duration
		expected        []State
	}{
		{"other voters work once they are caught up", []FollowerHealth{current, current, {}, spare}, 0, []State{working, working, failed, working}},
		{"lagging members", []FollowerHealth{current, current, lagging, lagging}, 0, []State{working, working, working, working}},
		{"blocking member", []FollowerHealth{current, current, current, lagging}, duration, []State{working, working, working, failed}},
		{"silent members", []FollowerHealth{current, silent, silent, silent}, duration, []State{working, failed, failed, failed}},
		{"slow primary", []FollowerHealth{lagging, lagging, lagging, silent}, duration, []State{suspected, suspected, suspected, suspected}},
		{"isolated primary", []FollowerHealth{silent, silent, silent, silent}, duration, []State{suspected, suspected, suspected, suspected}},
		{"unevenly shared link", []FollowerHealth{current, lagging, silent, silent}, duration, []State{working, suspected, suspected, suspected}},
		{"silent member while slow commits continue", []FollowerHealth{current, lagging, lagging, silent}, 800 * time.Millisecond, []State{working, working, working, failed}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			monitor := Monitor{FailureTimeout: 300 * time.Millisecond}
			if actual := monitor.ClassifyFollowers(duration, testCase.blockedDuration, testCase.followers); !slices.Equal(actual, testCase.expected) {
				t.Errorf("states=%v, expected %v", actual, testCase.expected)
			}
		})
	}
}
