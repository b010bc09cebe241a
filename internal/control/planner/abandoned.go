package planner

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
)

// This file keeps a shard from returning to a history that its channels have left (S8).
//
// A log that has missed a forced failover may hold writes that it discarded, and storage cannot undo them. A repair completes their
// payments as long as the other shard has kept its half. If that has had a recovery too, the later histories of both
// may have settled other payments under the same numbers. The repair then reverses acknowledged credits, or fails if a split has moved their accounts.

// ErrMayDiverge reports a recovery after which channels may be beyond repair.
var ErrMayDiverge = errors.New("start a node of the later history, or restore all shards from a backup; " +
	"--allow-unshared continues all the same, and `cascade reconcile --repair` may then reverse credits, or fail")

// CheckAbandonedHistory refuses the recovery of shardID with report if it may make a channel diverge, unless request accepts that.
// It then returns a warning. sources has the shards that request recovers.
func (v ForkView) CheckAbandonedHistory(shardID int, report adminapi.Recovery, sources RecoverySources, request adminapi.Request) (warnings []string, err error) {
	if !isOfRecovery(report.LostEpoch) || v.findShard(shardID).hasMissedOnlyUnusedRecovery(report) {
		return nil, nil
	}
	var peerIDs []int
	for _, peer := range v.shards {
		if peer.ID != shardID && !v.IsUnforkedChild(peer.ID) && peer.mayContinueRecovery(sources[peer.ID]) {
			peerIDs = append(peerIDs, peer.ID)
		}
	}
	if len(peerIDs) == 0 {
		return nil, nil
	}
	slices.Sort(peerIDs)
	return warnOrRefuse(request, fmt.Errorf("node=%s has missed the forced failover that led to epoch=%d, and may hold payments that it discarded, "+
		"which shards=%v may have lost in their own recoveries; %w", report.Source, report.LostEpoch, peerIDs, ErrMayDiverge))
}

// hasMissedOnlyUnusedRecovery reports whether the only generation after the log of report is the record's. Without an origin, that has committed nothing (S7).
func (s Shard) hasMissedOnlyUnusedRecovery(report adminapi.Recovery) bool {
	generation := report.History.Last().Epoch.Generation() + 1
	return s.IsStoreCurrent() && s.Record.Origin == nil && s.Record.Epoch.Generation() == generation && report.LostEpoch.Generation() == generation
}

// warnOrRefuse returns refusal, or a warning with its text if request overrides it.
func warnOrRefuse(request adminapi.Request, refusal error) (warnings []string, err error) {
	if request.AllowUnshared || request.DryRun {
		return []string{"warning: " + refusal.Error()}, nil
	}
	return nil, refusal
}

// isOfRecovery reports whether a recovery has started the generation of epoch.
func isOfRecovery(epoch gtid.Epoch) bool { return epoch.Generation() > 0 && !epoch.IsForked() }

// mayContinueRecovery reports whether the history that the shard continues may have had a recovery. sourceID, unless empty, names its log.
func (s Shard) mayContinueRecovery(sourceID string) bool {
	if sourceID != "" {
		return s.Health[sourceID].Status.History.HasRecoveryAfter(0)
	}
	isKnown := s.IsStoreCurrent()
	for _, health := range s.Health {
		if health.Status.History.HasRecoveryAfter(0) {
			return true
		}
	}
	if _, isElected := s.FindElectedPrimary(); !isKnown && !isElected {
		return true
	}
	return isOfRecovery(max(s.Record.Epoch, s.findLatestUsedEpoch(nil)))
}
