package planner

import "maps"

// RestoreFenceEvidence returns s with KeepEvidence applied to the fenced nodes whose evidence counts for the
// recovery that has allocated storeID. That recovery must not have stored its record. storeID is empty in a preview.
//
// Another recovery may have stored a record that is lost, and may have made voters of any nodes. The evidence
// of its fence therefore counts only if the nodes prove that no write is lost even if all of them were voters.
func (s Shard) RestoreFenceEvidence(storeID string) Shard {
	all := s.restoreEvidence(func(string) bool { return true })
	if missing, restarted := all.listUnprovenNodes(listIDs(all.Layout.ListNodes())); len(missing)+len(restarted)+len(s.Unlisted) == 0 {
		return all
	}
	return s.restoreEvidence(func(fenceStoreID string) bool { return storeID != "" && fenceStoreID == storeID })
}

// restoreEvidence restores only CurrentAt for a node whose fence is not trusted. That node counts as restarted.
func (s Shard) restoreEvidence(isTrusted func(fenceStoreID string) bool) Shard {
	s.Health = maps.Clone(s.Health)
	for id, health := range s.Health {
		switch evidence := health.Status.FenceEvidence; {
		case evidence == nil || !health.Reachable:
		case isTrusted(evidence.StoreID):
			health.Status.Status = KeepEvidence(health.Status.Status, evidence.Before)
		default:
			health.Status.CurrentAt, health.Status.ReplicaStartedAt = evidence.Before.CurrentAt, evidence.Before.CurrentAt
		}
		s.Health[id] = health
	}
	return s
}
