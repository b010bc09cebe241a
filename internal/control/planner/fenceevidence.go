package planner

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

// RestoreFenceEvidence returns s with KeepEvidence applied to the fenced nodes whose evidence counts for the
// recovery that has allocated storeID. That recovery must not have stored its record. storeID is empty in a preview.
//
// Another recovery may have stored a record that is lost, and may have made voters of any nodes. The evidence
// of its fence therefore counts only if the nodes prove that no write is lost even if all of them were voters,
// or if this store has seen it end, and so has any record that it stored.
func (s Shard) RestoreFenceEvidence(storeID string) Shard {
	all := s.restoreEvidence(func(*shard.FenceEvidence) bool { return true })
	if missing, restarted := all.listUnprovenNodes(listIDs(all.Layout.ListNodes())); len(missing)+len(restarted)+len(s.Unlisted) == 0 {
		return all
	}
	return s.restoreEvidence(func(evidence *shard.FenceEvidence) bool {
		isUnknown := func(fenceStoreID string) bool {
			return fenceStoreID != storeID && !s.hasEndedWithoutConsent(fenceStoreID)
		}
		return storeID != "" && evidence.StoreID == storeID || len(evidence.StoreIDs) > 0 && !slices.ContainsFunc(evidence.StoreIDs, isUnknown)
	})
}

// findRecovery returns the operation that has allocated storeID.
func (s Shard) findRecovery(storeID string) (_ adminapi.Operation, found bool) {
	startTime := shard.GetStoreStartTime(storeID)
	for _, operation := range s.Operations {
		if GetOperation(operation.Request).Procedure == ProcedureRecovery && uint64(operation.StartedAt.UnixNano()) == startTime {
			return operation, true
		}
	}
	return adminapi.Operation{}, false
}

// hasEndedWithoutConsent reports whether the recovery of storeID has ended, and was not allowed to replace a missing voter.
func (s Shard) hasEndedWithoutConsent(storeID string) bool {
	operation, found := s.findRecovery(storeID)
	return found && operation.State != adminapi.StateRunning && !operation.Request.AcceptDataLoss
}

// CheckNoRunningRecovery refuses to fence a shard again while the operation that has stored its record waits for its first primary.
func (s Shard) CheckNoRunningRecovery() error {
	if operation, found := s.findRecovery(s.Record.StoreID); found && operation.State == adminapi.StateRunning && s.IsStoreCurrent() && s.isRecoveryUnfinished() {
		return fmt.Errorf("operation=%s has recovered the shard, and waits for its primary; run `cascade operations wait %[1]s`, or cancel it to recover the shard again", operation.Request.ID)
	}
	return nil
}

// restoreEvidence restores only CurrentAt for a node whose fence is not trusted. That node counts as restarted.
func (s Shard) restoreEvidence(isTrusted func(*shard.FenceEvidence) bool) Shard {
	s.Health = maps.Clone(s.Health)
	for id, health := range s.Health {
		switch evidence := health.Status.FenceEvidence; {
		case evidence == nil || !health.Reachable:
		case isTrusted(evidence):
			health.Status.Status = KeepEvidence(health.Status.Status, evidence.Before)
		default:
			health.Status.CurrentAt, health.Status.ReplicaStartedAt = evidence.Before.CurrentAt, evidence.Before.CurrentAt
		}
		s.Health[id] = health
	}
	return s
}
