package election

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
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

// queriesAtTick answers only GetTimeSinceTick.
type queriesAtTick struct{ Queries }

func (queriesAtTick) GetTimeSinceTick() time.Duration { return 0 }

func TestAnswerToRegionPingMeasuresRoundTrip(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	v := &View{Queries: queriesAtTick{}, Now: time.Minute, Self: shard.Peer{ID: "voter1", Region: "home"}, Plan: &shard.Plan{}}
	v.Membership.Current = durability.Configuration{Rule: durability.RegionMajority, AckSet: []durability.Member{{ID: "voter2", Region: "east"}}}
	var e Elector
	var actions Actions
	e.leader.regionLinks.tick(v, &e.sentPings, &actions)
	for _, message := range actions.Messages {
		e.HandlePong(v.Now+roundTrip, message.To, Pong{SentAt: message.Payload.(*Ping).SentAt})
	}
	if longest := e.leader.regionLinks.getLongest(v); longest != roundTrip {
		t.Errorf("round_trip=%s, expected %s", longest, roundTrip)
	}
}
