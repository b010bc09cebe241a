package protocol

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/tree"
)

func TestFollowerAnswersForWhatItHasInherited(t *testing.T) {
	var all followers
	current := durability.Member{ID: "a", Incarnation: "third"}
	all.reset(current, roundSample{})
	for inheritedCount, expected := range map[int][2]bool{-1: {}, 0: {}, 1: {false, true}, 2: {true, true}, 9: {true, true}} {
		all.find(current).recordAck(tree.Ack{InheritedCount: inheritedCount}, []string{"first", "second"}, 0)
		answersFor := func(incarnation string) bool {
			return all.find(durability.Member{ID: "a", Incarnation: incarnation}) != nil
		}
		if actual := [2]bool{answersFor("first"), answersFor("second")}; actual != expected {
			t.Errorf("with inherited_count=%d the follower answers for %v, expected %v", inheritedCount, actual, expected)
		}
	}
}

func TestResetForgetsProgressButNotSilence(t *testing.T) {
	var all followers
	member := durability.Member{ID: "a", Incarnation: "first"}
	all.reset(member, roundSample{})
	all.find(member).recordAck(tree.Ack{Synced: 9, Round: 3}, nil, time.Second)
	all.reset(member, roundSample{startedAt: time.Minute})
	if f := all.find(member); len(all) != 1 || f.synced != 0 || f.round != 0 || f.isReachable(time.Minute, time.Second) {
		t.Errorf("follower=%+v of follower_count=%d, expected one unreachable follower without progress", f, len(all))
	}
}

func TestFollowerLagIsTheAgeOfItsLastTarget(t *testing.T) {
	var all followers
	member := durability.Member{ID: "a"}
	all.reset(member, roundSample{last: 10})
	f := all.find(member)
	for _, step := range []struct {
		now      roundSample
		ack      tree.Ack
		expected bool
	}{
		{roundSample{last: 20, startedAt: maxFollowerLag / 2}, tree.Ack{Synced: 9}, false},
		{roundSample{last: 30, startedAt: maxFollowerLag}, tree.Ack{Synced: 10}, true},
		{roundSample{last: 40, startedAt: 2 * maxFollowerLag}, tree.Ack{Synced: 29}, false},
		{roundSample{last: 40, startedAt: 2 * maxFollowerLag}, tree.Ack{Synced: 30}, true},
	} {
		f.recordAck(step.ack, nil, step.now.startedAt)
		all.updateLags(step.now, time.Second)
		if actual := f.isWithinLag(step.now.startedAt); actual != step.expected {
			t.Errorf("after %+v isWithinLag = %t", step, actual)
		}
	}
}
