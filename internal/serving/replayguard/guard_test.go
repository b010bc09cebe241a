package replayguard

import (
	"context"
	"path/filepath"
	"testing"
	"time"
)

const libraryTimeout = 2 * time.Second

var increment = Digest(0).Add([]byte("INCR"))

// sender passes increments through a History on a clock of its own.
type sender struct {
	*History
	now          time.Time
	requestCount uint64
}

func newSender(guard *Guard) *sender {
	s := &sender{History: guard.NewHistory(libraryTimeout), now: time.Unix(1, 0)}
	s.BeginRead(0, true)
	return s
}

// send records one write that arrives in size bytes, and answers it after latency.
func (s *sender) send(size int, latency time.Duration) {
	s.EndRead(Input{Size: size, StartsBurst: true}, s.now)
	s.RecordWrite(increment, 0, true)
	s.requestCount++
	s.BeginRead(s.requestCount, true)
	s.now = s.now.Add(latency)
	s.guard.AdvanceClock(latency)
	s.Advance(s.requestCount, s.now)
}

func countReplays(guard *Guard) (count int) {
	for history := guard.NewHistory(libraryTimeout); ; count++ {
		if _, verdict := history.RecordWrite(increment, 0, false); verdict == VerdictNew {
			return count
		}
	}
}

func TestOnlyWritesThatLibraryMayResendBecomeOrphans(t *testing.T) {
	for name, testCase := range map[string]struct {
		size, count int
		latency     time.Duration
		ending      Ending
		expected    int
	}{
		"single writes, closed by the gateway": {30, 50, 100 * time.Millisecond, EndingAbort, 10},
		"single writes, closed by the client":  {30, 50, 100 * time.Millisecond, EndingClose, 0},
		"single writes, reset by the client":   {30, 50, 100 * time.Millisecond, EndingReset, 1},
		"late reply, closed by the client":     {30, 1, libraryTimeout, EndingClose, 1},
		"pipeline in parts":                    {minPartSize, 15, 100 * time.Millisecond, EndingAbort, 15},
	} {
		guard := New()
		client := newSender(guard)
		for range testCase.count {
			client.send(testCase.size, testCase.latency)
		}
		client.Suspend(testCase.ending)
		if _, verdict := guard.NewHistory(libraryTimeout).RecordWrite(increment, 0, true); (verdict == VerdictUnsettled) != (testCase.expected > 0) {
			t.Errorf("%s: verdict=%d before Settle", name, verdict)
		}
		client.Settle(false)
		if actual := countReplays(guard); actual != testCase.expected {
			t.Errorf("%s: orphan_count=%d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestFileHasOneUserAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first, err := Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	newSender(first).send(30, 0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Open(expired, path); err == nil {
		t.Error("a second guard has opened the file")
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	second, err := Open(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	second.AdvanceClock(time.Second)
	if count := countReplays(second); count != 1 {
		t.Errorf("orphan_count=%d, expected 1", count)
	}
}

func TestResetByPausedClientLeavesItsLastWrite(t *testing.T) {
	for closesByReset, expected := range map[bool]int{false: 1, true: 0} {
		guard := New()
		client := newSender(guard)
		if closesByReset {
			client.ExpectReset()
		}
		client.send(30, 0)
		guard.AdvanceClock(lastReadDelay / 2)
		client.Advance(1, client.now.Add(lastReadDelay/2))
		client.Suspend(EndingReset)
		client.Settle(false)
		if actual := countReplays(guard); actual != expected {
			t.Errorf("closes_by_reset=%v: orphan_count=%d, expected %d", closesByReset, actual, expected)
		}
	}
}

func TestWriteOfSuspendedHistoryIsReplayOfAnotherOnly(t *testing.T) {
	guard := New()
	first, second := newSender(guard), newSender(guard)
	first.Suspend(EndingClose)
	second.Suspend(EndingClose)
	for index, step := range []struct {
		client   *sender
		expected Verdict
	}{{first, VerdictNew}, {first, VerdictNew}, {second, VerdictReplay}} {
		if _, verdict := step.client.RecordWrite(increment, 0, true); verdict != step.expected {
			t.Errorf("index=%d has verdict=%d, expected %d", index, verdict, step.expected)
		}
	}
}

func TestResetLeavesLastWriteAfterAnyPause(t *testing.T) {
	for ending, expected := range map[Ending]int{EndingReset: 1, EndingAbort: 0, EndingClose: 0} {
		guard := New()
		client := newSender(guard)
		client.send(30, 0)
		for range 60 {
			client.now = client.now.Add(time.Minute)
			guard.AdvanceClock(time.Minute)
			client.Advance(1, client.now)
		}
		client.Suspend(ending)
		client.Settle(false)
		if actual := countReplays(guard); actual != expected {
			t.Errorf("ending=%d: orphan_count=%d, expected %d", ending, actual, expected)
		}
	}
}

func TestWritesAreKeptWhileTheirRepliesAreUnread(t *testing.T) {
	for unreadCount, expected := range map[int]int{50: 50, 49: 10} {
		guard := New()
		client := newSender(guard)
		client.HasUnreadOutput = func() bool { return client.requestCount <= uint64(unreadCount) }
		for range 50 {
			client.send(30, 100*time.Millisecond)
		}
		client.Suspend(EndingAbort)
		client.Settle(false)
		if actual := countReplays(guard); actual != expected {
			t.Errorf("unread_count=%d: orphan_count=%d, expected %d", unreadCount, actual, expected)
		}
	}
}
