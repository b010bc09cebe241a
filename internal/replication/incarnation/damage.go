package incarnation

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// MayLackAcknowledgedFrames reports whether the log of the node with state may lack frames that a predecessor has acknowledged (D7, D13).
func MayLackAcknowledgedFrames(state shard.DurableState) bool {
	return isUnsettled(state, state.EndBeforeDamage) || isUnsettled(state, state.TornEnd)
}

// isUnsettled reports whether end, a former end of the log, still limits the node's vote. A forced failover has settled those of an earlier generation.
func isUnsettled(state shard.DurableState, end gtid.GTID) bool {
	return end != gtid.GTID{} && state.Election != nil && end.Epoch.Generation() >= state.Election.Origin.Epoch.Generation()
}

// GetTornEnd returns the end of the batch that this voter lacks, and that it may have acknowledged, or zero (D13).
func (t *Tracker) GetTornEnd(view View) gtid.GTID {
	if len(t.inheritance.inherited) == 0 || !isUnsettled(view.State, view.State.TornEnd) {
		return gtid.GTID{}
	}
	return view.State.TornEnd
}

// advanceFormerEnd clears end, a field of a.State, once the synced log has reached it, or no predecessor is left.
// isLogKept is true if the next start would keep every synced frame (D6).
func (t *Tracker) advanceFormerEnd(a *Actions, end *gtid.GTID, isLogKept bool) {
	if !isUnsettled(a.State, *end) {
		return
	}
	synced := t.getGTID(t.log.Synced())
	if len(a.State.Election.Predecessors) == 0 || isLogKept && synced.Compare(*end) >= 0 {
		if *end = (gtid.GTID{}); len(t.inheritance.inherited) > 0 {
			a.addEvent(shard.EventInherited, "incarnations=%v: the incomplete log has reached gtid=%s", t.inheritance.inherited, synced)
		}
	}
}
