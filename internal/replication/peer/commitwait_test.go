package peer

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// commitScript drives a commitWaitMeter.
type commitScript struct {
	meter commitWaitMeter
	now   time.Time
	last  gtid.Sequence
}

func (s *commitScript) observe(commit gtid.Sequence) {
	s.meter.observe(s.last, commit, func() time.Time { return s.now })
}

func (s *commitScript) appendFrame() {
	s.last++
	s.observe(s.last - 1)
}

func (s *commitScript) commitFrames(count int, wait time.Duration) {
	for range count {
		s.appendFrame()
		s.now = s.now.Add(wait)
		s.observe(s.last)
	}
}

func TestCommitsAreDelayedOnlyBesideQuickOnes(t *testing.T) {
	for _, testCase := range []struct {
		usual, latest time.Duration
		isDelayed     bool
	}{
		{5 * time.Millisecond, 8 * time.Millisecond, false},
		{5 * time.Millisecond, 15 * time.Millisecond, true},
		{70 * time.Millisecond, 200 * time.Millisecond, false},
	} {
		var s commitScript
		s.commitFrames(200, testCase.usual)
		s.commitFrames(3, testCase.latest)
		if actual := s.meter.isDelayed(s.now); actual != testCase.isDelayed {
			t.Errorf("case=%+v gives is_delayed=%t", testCase, actual)
		}
		if s.commitFrames(1, testCase.usual); s.meter.isDelayed(s.now) {
			t.Errorf("case=%+v is still delayed after a usual commit", testCase)
		}
	}
}

func TestUncommittedFrameCountsWithItsAgeUntilItIsDiscarded(t *testing.T) {
	var s commitScript
	s.commitFrames(200, 5*time.Millisecond)
	if s.appendFrame(); s.meter.isDelayed(s.now) || !s.meter.isDelayed(s.now.Add(20*time.Millisecond)) {
		t.Error("expected a delay once the frame is 20 ms old, and none before")
	}
	s.last--
	if s.observe(s.last); s.meter.isDelayed(s.now.Add(time.Hour)) {
		t.Error("a discarded frame still counts as delayed")
	}
}
