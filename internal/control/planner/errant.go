package planner

import (
	"fmt"
	"maps"

	"example.com/cascade/internal/model/shard"
)

// mayHaveAbandonedLog reports whether node id has missed a forced failover, and is errant for a cause that it has not saved.
// Releases before format version 4 save no ErrantEpoch. The log is then either abandoned, or has foreign frames.
func (s Shard) mayHaveAbandonedLog(id string) bool {
	health := s.Health[id]
	seen := health.Status.Durable
	return health.Reachable && !health.Status.LacksStorage() && seen.Errant && seen.ErrantEpoch == 0 &&
		health.Status.History.Last().Epoch.Generation() < seen.PromisedEpoch.Generation()
}

// acceptErrantLog returns s in which the log of the operator's target counts as abandoned, if it may be.
func (s Shard) acceptErrantLog(target string) (Shard, error) {
	if !s.mayHaveAbandonedLog(target) {
		return s, nil
	}
	health := s.Health[target]
	health.Status.Durable.ErrantEpoch = health.Status.Durable.PromisedEpoch
	s.Health = maps.Clone(s.Health)
	s.Health[target] = health
	// An earlier release would stay errant as the source.
	return s, health.Status.CheckFormat("node="+target, shard.FormatVersion4)
}

// checkErrantLogs refuses to continue from sourceID while a later log may be abandoned. Only the operator can tell whether it has foreign frames.
func (s Shard) checkErrantLogs(sourceID string) error {
	latestID := sourceID
	for _, node := range s.Layout.ListNodes() {
		if s.mayHaveAbandonedLog(node.ID) && s.Health[node.ID].Status.History.Last().Compare(s.Health[latestID].Status.History.Last()) > 0 {
			latestID = node.ID
		}
	}
	if latestID == sourceID {
		return nil
	}
	return fmt.Errorf("node=%s has the latest log, with gtid=%s, but an earlier release declared it errant; if a forced failover caused that, "+
		"keep its log with `cascade force-failover %d --to %[1]s` and the same other flags, or else stop it", latestID, s.Health[latestID].Status.History.Last(), s.ID)
}
