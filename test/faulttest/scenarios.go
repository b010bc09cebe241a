package faulttest

import (
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/tools/inspect"
)

// relayLag is well above the round trip to the relay, and below the lag at which the planner avoids it.
const relayLag = 800 * time.Millisecond

// TailWrite is a write that only a deposed primary has in its log.
type TailWrite struct {
	Primary Primary
	Key     string
	// Connection has the write's reply pending.
	Connection redis.Conn
}

// WriteUnreplicatedTail cuts the primary off from the other voters and the store, and sends it a write.
// It returns once the primary's log has writes that no other node can get. Those may be only in its memory, and precede the write.
func (r *Run) WriteUnreplicatedTail() TailWrite {
	r.t.Helper()
	return r.writeTail(func(TailWrite, gtid.Sequence) bool { return true })
}

// WriteUnreplicatedTailToDisk is WriteUnreplicatedTail that returns once the primary's log files have the write itself, so that a kill leaves it there.
func (r *Run) WriteUnreplicatedTailToDisk() TailWrite {
	r.t.Helper()
	return r.writeTail(func(write TailWrite, after gtid.Sequence) (found bool) {
		directory, err := inspect.Open(datadir.Layout{FS: vfs.Default, Path: r.GetNode(write.Primary.ID).DataDirectory})
		r.Require(err)
		if directory.Summary.History.Last().Sequence <= after {
			return false
		}
		r.Require(directory.Visit(inspect.SourceLog, inspect.Filter{First: after + 1, Key: []byte(write.Key)}, func(inspect.Transaction) error {
			found = true
			return nil
		}))
		return found
	})
}

// writeTail passes to isComplete the sequence at which the log ended before the write.
func (r *Run) writeTail(isComplete func(write TailWrite, after gtid.Sequence) bool) (write TailWrite) {
	r.t.Helper()
	r.WaitUntil("a primary extends its log inside a partition", func() bool {
		primary := r.WaitForPrimary()
		write = TailWrite{Primary: primary, Key: "{tail}" + rand.Text(), Connection: r.Connect(primary.ID)}
		r.Require(r.Partition([]string{primary.ID}, append([]string{devcluster.TargetControllers}, primary.Followers...)))
		before := r.GetStatus(primary.ID).History.Last()
		r.Require(errors.Join(write.Connection.Send("SET", write.Key, "unacknowledged"), write.Connection.Flush()))
		for ctx := r.NewContext(time.Second); wakeup.Sleep(ctx, time.Millisecond); {
			if status := r.GetStatus(primary.ID); status.Role == shard.RolePrimary && status.History.Last() != before && isComplete(write, before.Sequence) {
				return true
			}
		}
		r.Require(r.Heal(primary.ID)) // It was deposed before the partition, or before the write.
		return false
	})
	return write
}

// PausePrimary pauses a primary with an unreplicated tail for duration. It expects
// that the resumed process acknowledges nothing in its old epoch, and discards the tail.
func (r *Run) PausePrimary(duration time.Duration) (primary Primary, resumedAt time.Duration) {
	r.t.Helper()
	tail := r.WriteUnreplicatedTail()
	r.Require(r.Pause(tail.Primary.ID))
	pausedAt := r.Elapsed()
	r.HoldFaults(duration)
	successor := r.WaitForSuccessor(tail.Primary)
	resumedAt = r.Elapsed()
	r.Recover()
	r.ExpectDiscarded(tail)
	if writes := r.SelectOperations(func(write checker.Operation) bool {
		return write.Node == tail.Primary.ID && write.Start > pausedAt && write.IsAcknowledgement() && write.GTID.Epoch <= successor.Epoch
	}); len(writes) > 0 {
		r.t.Errorf("the paused primary acknowledged write_count=%d without a new election, first %s", len(writes), &writes[0])
	}
	return tail.Primary, resumedAt
}

// ExpectDiscarded expects that write was not acknowledged and is not in the
// history, and that its node shows a final discard.
func (r *Run) ExpectDiscarded(write TailWrite) {
	r.t.Helper()
	if reply, err := write.Connection.Receive(); err == nil {
		r.t.Errorf("the deposed primary=%s answered a write with reply=%v", write.Primary.ID, reply)
	}
	if value := r.SendToPrimary("GET", write.Key); value != nil {
		r.t.Errorf("the unreplicated key=%s has value=%q", write.Key, value)
	}
	r.WaitUntil("cascade inspect shows a discard on "+write.Primary.ID, func() bool {
		return strings.Contains(r.Inspect(write.Primary.ID, "discarded"), "\ndiscarded ")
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
