package executor

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

type horizonRequest struct {
	writeset.Horizons
	archived gtid.Sequence
}

// pendingHorizon is a time horizon that removes no record written after sequence,
// and so may be committed once the backup has archived sequence.
type pendingHorizon struct {
	time     writeset.KeyTime
	sequence gtid.Sequence
}

// excludeRecord lowers the horizon, if it would remove the new timed record of key.
func (h *pendingHorizon) excludeRecord(key []byte) {
	if h.time > 0 {
		keyTime, _ := writeset.ParseKeyTime(key)
		h.time = min(h.time, keyTime)
	}
}

// AdvanceHorizons asks the primary to commit horizons, as far as they expire no record
// after the sequence archived. It does not wait, and does nothing if the node cannot write now.
func (e *Executor) AdvanceHorizons(horizons writeset.Horizons, archived gtid.Sequence) {
	e.requestedHorizons.Store(&horizonRequest{horizons, archived})
	e.monitor.wake.Notify()
}

func (p *pipeline) proposeHorizons() {
	requested := p.requestedHorizons.Swap(nil)
	if requested == nil {
		return
	}
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	current, pending := p.overlay.active.horizons, &p.overlay.active.pendingHorizon
	if sequence := min(requested.Sequence, requested.archived); sequence > current.Sequence && sequence <= p.last {
		p.transaction.AdvanceHorizon(sequence)
	}
	if pending.time <= current.Time && p.progress.FormatVersion >= shard.FormatVersion3 {
		*pending = pendingHorizon{requested.Time, p.last}
	}
	if pending.time > current.Time && pending.sequence <= requested.archived {
		p.transaction.AdvanceTimeHorizon(pending.time)
		*pending = pendingHorizon{}
	}
	if p.transaction.Size() == 0 {
		return
	}
	p.overlay.add(p.last+1, p.transaction.Pending())
	p.sealSystemTransaction()
}
