package election

import (
	"testing"
	"time"
)

func TestOnlyAnswersToOwnPingsLengthenTimeouts(t *testing.T) {
	const now, roundTrip = 2 * time.Minute, 3 * time.Second
	var e Elector
	expired := e.sentPings.build(now-roundTrip-pingRetention-1, nil)
	own := e.sentPings.build(now-roundTrip, nil)
	e.sentPings.build(now, nil)

	const cloneClock = now - 7*time.Second
	for _, sentAt := range []time.Duration{cloneClock, expired.SentAt} {
		e.HandlePong(now, "voter2", Pong{SentAt: sentAt, IsInSlowWrite: true})
		if allowance := e.GetLinkAllowance(); allowance != 0 || e.delays.IsInSlowWrite("voter2") || e.roundTrips.HasAnswered("voter2", 0) {
			t.Errorf("a pong with SentAt=%s counts, and gives allowance=%s", sentAt, allowance)
		}
	}
	e.HandlePong(now, "voter2", Pong{SentAt: own.SentAt})
	if allowance := e.GetLinkAllowance(); allowance != delayFactor*roundTrip {
		t.Errorf("the answer to an own ping gives allowance=%s, expected %s", allowance, delayFactor*roundTrip)
	}
}
