package election

import (
	"testing"
	"time"
)

const (
	testTick    = 5 * time.Millisecond
	testTimeout = 20 * time.Millisecond
)

func TestDetector(t *testing.T) {
	var detector Detector
	expectSuspicion := func(step string, expectedAlone, expectedCorroborated bool) {
		t.Helper()
		if alone, corroborated := detector.IsSuspecting(false), detector.IsSuspecting(true); alone != expectedAlone || corroborated != expectedCorroborated {
			t.Errorf("%s: alone=%t corroborated=%t, expected %t and %t", step, alone, corroborated, expectedAlone, expectedCorroborated)
		}
	}
	detector.Tick(testTick, testTick)
	detector.ObserveHeartbeat(testTimeout)
	for range testTimeout/testTick - 1 {
		detector.Tick(testTick, testTick)
	}
	expectSuspicion("before the timeout", false, false)
	detector.Tick(testTick, testTick)
	expectSuspicion("within a tick of the timeout", false, true)
	detector.Tick(testTick, testTick)
	expectSuspicion("after the timeout", true, true)

	detector.ObserveHeartbeat(testTimeout)
	detector.Tick(15*time.Second, testTick)
	expectSuspicion("after the voter's own pause", false, false)
	detector.ObserveLoss()
	expectSuspicion("after a closed stream", true, true)
	detector.Postpone(testTimeout)
	expectSuspicion("after a candidate's request", false, false)
}

func TestTimeoutRisesOnRepeatedFalseAlarmsAndDecays(t *testing.T) {
	const stall = 200 * time.Millisecond
	timeout := Timeout{Base: testTimeout}
	timeout.RecordFalseAlarm(0, stall)
	if actual := timeout.Get(time.Second); actual <= testTimeout || actual >= 2*testTimeout || timeout.Get(firstHold) != testTimeout {
		t.Errorf("one false alarm gives timeout=%s, expected a slight and brief rise", actual)
	}

	successor := Timeout{Base: testTimeout}
	successor.Adopt(time.Second, timeout.Get(time.Second))
	successor.RecordFalseAlarm(2*time.Second, stall)
	if actual := successor.Get(2 * time.Second); actual != testTimeout*3/2 || successor.Get(2*time.Second+firstHold) != testTimeout {
		t.Errorf("a second one gives timeout=%s, expected a brief rise to %s", actual, testTimeout*3/2)
	}
	successor.RecordFalseAlarm(2*time.Second, stall)
	if held, decayed := successor.Get(time.Minute), successor.Get(2*time.Minute); held <= stall || decayed != testTimeout {
		t.Errorf("a third one gives timeout=%s and then %s, expected over %s and then %s", held, decayed, stall, testTimeout)
	}
	for range 10 {
		successor.RecordFalseAlarm(3*time.Second, stall)
	}
	if actual := successor.Get(3 * time.Second); actual != MaxTimeout {
		t.Errorf("many give timeout=%s, expected %s", actual, MaxTimeout)
	}
}

func TestFalseAlarmNeverLowersConfiguredTimeout(t *testing.T) {
	timeout := Timeout{Base: 5 * MaxTimeout}
	timeout.RecordFalseAlarm(0, 0)
	timeout.RecordFalseAlarm(0, 0)
	if actual := timeout.Get(0); actual < timeout.Base {
		t.Errorf("timeout=%s, expected at least %s", actual, timeout.Base)
	}
}
