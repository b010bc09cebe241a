package faulttest

import (
	"crypto/rand"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/testing/checker"
	"example.com/cascade/internal/testing/devcluster"
)

// relayLag is well above the round trip to the relay, and below the lag at which the planner avoids it.
const relayLag = 800 * time.Millisecond

// TailWrite is a write that only a deposed primary has in its log.
type TailWrite struct {
	NodeID, Key string
	// Connection has the write's reply pending.
	Connection redis.Conn
}

// WriteUnreplicatedTail cuts what primary sends to the other voters, and sends it
// a write. It does not wait for the reply.
func (r *Run) WriteUnreplicatedTail(primary Primary) TailWrite {
	r.t.Helper()
	write := TailWrite{NodeID: primary.ID, Key: "{tail}" + rand.Text(), Connection: r.Connect(primary.ID)}
	r.Require(write.Connection.Send("SET", write.Key, "unacknowledged"))
	r.Require(r.PartitionOneWay([]string{primary.ID}, primary.Followers))
	r.Require(write.Connection.Flush())
	return write
}

// PauseWithUnreplicatedTail pauses primary as soon as its log has writes that no other node can get.
func (r *Run) PauseWithUnreplicatedTail(primary Primary) TailWrite {
	r.t.Helper()
	write := r.WriteUnreplicatedTail(primary)
	last := r.GetStatus(primary.ID).History.Last()
	r.WaitUntil("the primary's log grows, or its epoch ends", func() bool {
		status := r.GetStatus(primary.ID)
		return status.History.Last() != last || status.PrimaryEpoch > primary.Epoch
	})
	r.Require(r.Pause(primary.ID))
	return write
}

// ExpectDiscarded expects that write was not acknowledged and is not in the
// history, and that its node shows a final discard.
func (r *Run) ExpectDiscarded(write TailWrite) {
	r.t.Helper()
	if reply, err := write.Connection.Receive(); err == nil {
		r.t.Errorf("the deposed primary=%s answered a write with reply=%v", write.NodeID, reply)
	}
	if value := r.SendToPrimary("GET", write.Key); value != nil {
		r.t.Errorf("the unreplicated key=%s has value=%q", write.Key, value)
	}
	r.WaitUntil("cascade inspect shows a discard on "+write.NodeID, func() bool {
		return strings.Contains(r.Inspect(write.NodeID, "discarded"), "\ndiscarded ")
	})
}

// MoveReaderUnderLaggingRelay moves a current reader under a relay that is
// behind it, and expects the move to complete without the reader rewinding (T3).
func (r *Run) MoveReaderUnderLaggingRelay() {
	r.t.Helper()
	r.Require(r.Reparent(Reader, r.WaitForPrimary().Followers[0]))
	r.ImpairLink(devcluster.TargetNodes, []string{Relay}, devcluster.Link{Delay: relayLag})
	var before gtid.Set
	r.WaitUntil("the relay is behind the reader", func() bool {
		before = r.GetStatus(Reader).History
		return r.GetStatus(Relay).History.Last().Sequence+20 < before.Last().Sequence
	})
	r.Require(r.Reparent(Reader, Relay))
	r.ExpectNoRewind(Reader, before)
	r.WaitForOutcome(Reader, checker.KindReplicaRead, checker.OutcomeOK)
}

// ExpectNoRewind expects that a replica's log still extends before, and never lost a frame.
func (r *Run) ExpectNoRewind(id string, before gtid.Set) {
	r.t.Helper()
	if after := r.GetStatus(id).History; !after.Contains(before.Last()) {
		r.t.Errorf("node=%s has gtid_set=%s, which does not extend gtid_set=%s", id, after, before)
	}
	if lines := append(r.SearchLog(id, "tail_discarded"), r.SearchLog(id, "msg=errant")...); len(lines) > 0 {
		r.t.Errorf("node=%s logged %q", id, lines)
	}
}
