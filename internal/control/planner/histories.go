package planner

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
)

// This file applies lineage.Compare to the histories that a shard's nodes hold (G1).

// listKnownHistories returns the origin epochs of the earlier recoveries that the store or a reachable node knows.
func (s Shard) listKnownHistories() (epochs []gtid.Epoch) {
	histories := []lineage.HistoryID{lineage.IdentifyRecord(s.Record)}
	for id, health := range s.Health {
		if origin := s.getOrigin(id); origin != nil {
			histories = append(histories, lineage.IdentifyOrigin(*origin))
		}
		if health.Reachable {
			histories = append(histories, lineage.HistoryID{OriginEpoch: health.Status.SignedRecoveryEpoch})
		}
	}
	for _, history := range histories {
		if !history.IsFirst() {
			epochs = append(append(epochs, history.OriginEpoch), history.ReplacedEpochs...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(epochs)))
}

// getOrigin returns the origin that node id has, or has fenced itself with beside a conflicting one. It is nil if unknown.
func (s Shard) getOrigin(id string) *shard.Origin {
	switch health := s.Health[id]; {
	case !health.Reachable:
		return nil
	case health.Status.Durable.Election != nil:
		return &health.Status.Durable.Election.Origin
	default:
		return health.Status.Durable.GetConflictingOrigin()
	}
}

// getDataOrigin is getOrigin for a node whose log is not empty.
func (s Shard) getDataOrigin(id string) *shard.Origin {
	if s.Health[id].Status.History.Last().Sequence == 0 {
		return nil
	}
	return s.getOrigin(id)
}

// hasLostConflict reports whether node id has a history that conflicts with that of otherID, and must stop for it.
func (s Shard) hasLostConflict(id, otherID string) bool {
	own, other := s.getOrigin(id), s.getOrigin(otherID)
	return own != nil && other != nil && lineage.CompareOrigins(*own, *other) == lineage.Conflicting &&
		lineage.IdentifyOrigin(*other).Replaces(lineage.IdentifyOrigin(*own))
}

// selectCurrentHealth returns Health without the nodes that have lost a conflict. Their generations may be higher than the current one.
func (s Shard) selectCurrentHealth() map[string]Health {
	witnesses := make(map[gtid.Epoch]string) // One node of each history.
	for id := range s.Health {
		if origin := s.getOrigin(id); origin != nil && s.Health[witnesses[origin.Epoch]].Status.Durable.Election == nil {
			witnesses[origin.Epoch] = id
		}
	}
	if len(witnesses) < 2 {
		return s.Health
	}
	current, witnessIDs := maps.Clone(s.Health), slices.Collect(maps.Values(witnesses))
	maps.DeleteFunc(current, func(id string, _ Health) bool {
		return slices.ContainsFunc(witnessIDs, func(otherID string) bool { return s.hasLostConflict(id, otherID) })
	})
	return current
}

// checkSingleHistory refuses nodes with conflicting histories, unless another node's has replaced one of them. A recovery would discard one.
func (s Shard) checkSingleHistory() error {
	histories, idsByEpoch := make(map[gtid.Epoch]lineage.HistoryID), make(map[gtid.Epoch][]string)
	for _, node := range s.Layout.ListNodes() {
		if origin := s.getDataOrigin(node.ID); origin != nil {
			idsByEpoch[origin.Epoch] = append(idsByEpoch[origin.Epoch], node.ID)
			if len(histories[origin.Epoch].ReplacedEpochs) == 0 { // A node that has fenced itself has lost them.
				histories[origin.Epoch] = lineage.IdentifyOrigin(*origin)
			}
		}
	}
	known := slices.Collect(maps.Values(histories))
	latest := slices.DeleteFunc(slices.Sorted(maps.Keys(histories)), func(epoch gtid.Epoch) bool {
		return slices.ContainsFunc(known, func(other lineage.HistoryID) bool { return lineage.Compare(histories[epoch], other) == lineage.Older })
	})
	if len(latest) < 2 {
		return nil
	}
	ids, others := idsByEpoch[latest[0]], idsByEpoch[latest[1]]
	return fmt.Errorf("nodes=%v with gtid_set=%s and nodes=%v with gtid_set=%s hold different histories; "+
		"stop those with the wrong one, and move their data directories away", ids, s.Health[ids[0]].Status.History, others, s.Health[others[0]].Status.History)
}
