package fairshare

import (
	"testing"
	"time"
)

// saturate simulates a log of bytesPerSecond whose window is always full, and returns the last latency and the share of the capacity in use.
func saturate(w *Window, now *time.Duration, baseLatency time.Duration, bytesPerSecond float64) (latency time.Duration, utilization float64) {
	for end := *now + 20*time.Second; *now < end; *now += time.Millisecond {
		drainTime := time.Duration(float64(w.GetSize()) / bytesPerSecond * float64(time.Second))
		latency, utilization = max(baseLatency, drainTime), min(1, float64(drainTime)/float64(baseLatency))
		w.RecordAnswer(*now, latency)
	}
	return latency, utilization
}

func TestWindowKeepsLogBusyAndQueueShort(t *testing.T) {
	w, now := NewWindow(), time.Second
	w.RecordAnswer(now, 2*time.Millisecond)
	// The commit latency rises, as when a quorum moves to another region, and falls again.
	for _, baseLatency := range []time.Duration{2 * time.Millisecond, 70 * time.Millisecond, 2 * time.Millisecond} {
		latency, utilization := saturate(w, &now, baseLatency, 100e6)
		if maxLatency := baseLatency + 2*max(maxQueueingDelay, baseLatency/2); latency > maxLatency || utilization < 1 {
			t.Errorf("base_latency=%v: latency=%v and utilization=%.2f, expected at most %v and 1", baseLatency, latency, utilization, maxLatency)
		}
	}
}

func TestStallRestartsProgress(t *testing.T) {
	w, now := NewWindow(), time.Second
	saturate(w, &now, time.Millisecond, 100e6)
	if progress := w.MeasureProgress(now); progress != 20*time.Second {
		t.Errorf("progress=%v, expected 20s", progress)
	}
	now += minStallDuration
	during := w.MeasureProgress(now)
	if w.RecordAnswer(now, minStallDuration); during != 0 || w.MeasureProgress(now+time.Millisecond) != time.Millisecond {
		t.Errorf("progress=%v during a stall and %v after it, expected 0 and 1ms", during, w.MeasureProgress(now+time.Millisecond))
	}
}

// reportLate reports a late request in each millisecond of duration, and returns the offsets of the refusals.
func reportLate(s *Shedder, now *time.Duration, duration time.Duration, describe func(offset time.Duration) LateRequest) (refusals []time.Duration) {
	for offset := time.Duration(0); offset < duration; offset, *now = offset+time.Millisecond, *now+time.Millisecond {
		if s.ShouldRefuse(*now, describe(offset)) {
			refusals = append(refusals, offset)
		}
	}
	return refusals
}

func describeOneOfEight(offset time.Duration) LateRequest {
	return LateRequest{ConnectionID: 1 + offset.Milliseconds()%8, HasLaterInput: true, MaxDelay: MaxSharedDelay, Progress: time.Hour, ConnectionCount: 8}
}

func TestShedderRefusesOnlyLastingOverload(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(request *LateRequest, offset time.Duration)
		isExpected bool
	}{
		"several connections": {func(*LateRequest, time.Duration) {}, true},
		"bulk load":           {func(r *LateRequest, _ time.Duration) { r.ConnectionID = 1 }, false},
		"finite burst":        {func(r *LateRequest, _ time.Duration) { r.HasLaterInput = r.ConnectionID > 5 }, false},
		"after a stall":       {func(r *LateRequest, offset time.Duration) { r.Progress = max(0, offset-GracePeriod) }, false},
	} {
		now := time.Hour
		refusals := reportLate(new(Shedder), &now, 2*GracePeriod, func(offset time.Duration) LateRequest {
			request := describeOneOfEight(offset)
			test.change(&request, offset)
			return request
		})
		if len(refusals) > 0 != test.isExpected || len(refusals) > 0 && refusals[0] != GracePeriod {
			t.Errorf("%s: refusals=%v; expected has_refusals=%t, from %v on", name, refusals, test.isExpected, GracePeriod)
		}
	}
}

func TestShedderStaggersRefusalsAndRecovers(t *testing.T) {
	s, now := new(Shedder), time.Hour
	if refusals := reportLate(s, &now, GracePeriod+2*RefusalDuration-10*time.Millisecond, describeOneOfEight); len(refusals) != 4 {
		t.Errorf("refusals=%v, expected 4 of 8 connections within twice a refusal's duration", refusals)
	}
	now += MaxSharedDelay + recoveryPeriod
	if refusals := reportLate(s, &now, GracePeriod, describeOneOfEight); len(refusals) > 0 {
		t.Errorf("refusals=%v in the grace period of a later burst", refusals)
	}
}
