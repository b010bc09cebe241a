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
		size, count      int
		latency          time.Duration
		isClosedByClient bool
		expected         int
	}{
		"single writes, closed by the gateway": {30, 50, 100 * time.Millisecond, false, 10},
		"single writes, reset by the client":   {30, 50, 100 * time.Millisecond, true, 0},
		"late reply, reset by the client":      {30, 1, libraryTimeout, true, 1},
		"pipeline in parts":                    {minPartSize, 15, 100 * time.Millisecond, false, 15},
	} {
		guard := New()
		client := newSender(guard)
		for range testCase.count {
			client.send(testCase.size, testCase.latency)
		}
		client.Suspend(testCase.isClosedByClient)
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
