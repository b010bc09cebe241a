package incarnation

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// LacksDamagedFrames reports whether the log of the node with state may lack frames that a predecessor
// has acknowledged (D7). A forced failover has settled those of an earlier generation.
func LacksDamagedFrames(state shard.DurableState) bool {
	end := state.EndBeforeDamage
	return end != gtid.GTID{} && state.Election != nil && end.Epoch.Generation() >= state.Election.Origin.Epoch.Generation()
}

// advanceDamagedEnd lifts the limit of D7 once the synced log has reached it, or no predecessor is left.
// isLogKept is true if the next start would keep every synced frame (D6).
func (t *Tracker) advanceDamagedEnd(a *Actions, isLogKept bool) {
	if !LacksDamagedFrames(a.State) {
		return
	}
	synced := t.getGTID(t.log.Synced())
	if len(a.State.Election.Predecessors) == 0 || isLogKept && synced.Compare(a.State.EndBeforeDamage) >= 0 {
		if a.State.EndBeforeDamage = (gtid.GTID{}); len(t.inheritance.inherited) > 0 {
			a.addEvent(shard.EventInherited, "incarnations=%v: the damaged log has reached gtid=%s", t.inheritance.inherited, synced)
		}
	}
}
