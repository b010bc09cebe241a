package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// docs/formats.md states it.
const ledgerClockPrefix = 0x30

// holdPause is time that no primary can have measured, so that holds may be late by it: from the last
// write of the shard's time until that frame reached the process which was next to write it, at the time at.
type holdPause struct {
	shardIndex   int
	at, duration time.Duration
}

type frameReceipt struct {
	process  *process
	position gtid.Position
}

func hasLedgerClock(f frame.Frame) bool {
	if f == nil || f.Kind() != frame.KindTransactions {
		return false
	}
	for writes := writeset.NewIterator(f.Payload()); writes.Next(); {
		if writes.Kind == writeset.PutElement && writes.Key[0] == ledgerClockPrefix {
			return true
		}
	}
	return false
}

// recordLedgerClock takes a frame that p is about to append, and has built itself if isNew.
func (p *process) recordLedgerClock(f frame.Frame, isNew bool) {
	h := p.clusterShard.cluster.payers.holders
	if h == nil || !hasLedgerClock(f) {
		return
	}
	if h.receivedAt[frameReceipt{p, f.Position()}] = p.now; !isNew {
		return
	}
	if h.formatVersion < shard.FormatVersion6 && p.progress.FormatVersion >= shard.FormatVersion6 {
		h.convertingFrames[f.Position()] = !p.shardClock.Now().Earliest.IsZero()
	}
	for position := f.Previous(); position.Sequence > 0; position = p.checker.previous[position] {
		if previous := p.clusterShard.frames[position]; hasLedgerClock(previous.Frame) {
			receivedAt, isReceived := h.receivedAt[frameReceipt{p, position}]
			if !isReceived { // The process has started with it.
				receivedAt = p.now
			}
			if receivedAt > previous.builtAt {
				h.pauses = append(h.pauses, holdPause{p.clusterShard.shardIndex, p.now, receivedAt - previous.builtAt})
			}
			return
		}
	}
}

// hasMonotonicHolds reports whether the holds from t on must age by elapsed time alone. After an activation, that takes two
// converting frames of one epoch, since the first may have been executed just before its conditions held.
func (c *accountChecker) hasMonotonicHolds(t transaction) bool {
	holders, counts := c.payers.holders, map[gtid.Epoch]int{}
	if holders.formatVersion >= shard.FormatVersion6 {
		return true
	}
	for position := t.frame.Previous(); position.Sequence > 0; position = c.shards[t.shardIndex].checker.previous[position] {
		if holders.convertingFrames[position] {
			if counts[position.Epoch]++; counts[position.Epoch] == 2 {
				c.statistics["hold_after_activation"]++
				return true
			}
		}
	}
	return false
}

// sumPauses returns the pauses of h from its placement up to t.
func (c *accountChecker) sumPauses(h *holdHistory, t transaction) (sum time.Duration) {
	owners := c.listOwners(h.key)
	for _, pause := range c.payers.holders.pauses {
		if pause.at > h.placement.frame.builtAt && pause.at <= t.frame.builtAt && slices.Contains(owners, pause.shardIndex) {
			sum += pause.duration
		}
	}
	return sum
}
