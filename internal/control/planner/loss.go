package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// assessLoss says what may be lost if the shard continues from the log of sourceID.
func (s Shard) assessLoss(sourceID string, marks shard.Marks) adminapi.Recovery {
	source := s.Health[sourceID].Status
	report := adminapi.Recovery{Source: sourceID, History: source.History, CurrentAt: source.CurrentAt}
	var committed gtid.Sequence
	if last := s.AcceptedRecovery.History.Last(); s.AcceptedRecovery.KnownLostCount > 0 && last.Epoch.Generation() == source.History.Last().Epoch.Generation() {
		committed = last.Sequence + gtid.Sequence(s.AcceptedRecovery.KnownLostCount)
	}
	for _, health := range s.Health {
		if !health.Status.Durable.Errant {
			committed = max(committed, health.Status.Commit)
		}
		if election := health.Status.Durable.Election; election != nil {
			marks = slices.Concat(marks, election.Marks)
		}
	}
	for _, mark := range marks {
		if mark.Committed.Compare(source.History.Last()) > 0 { // An earlier recovery may have lost a lower one.
			committed = max(committed, mark.Committed.Sequence)
		}
	}
	report.KnownLostCount = uint64(committed - min(committed, source.History.Last().Sequence))
	report.MissingVoters, report.RestartedVoters = s.listUnprovenVoters()
	// The layout's voters can prove that a later generation has committed nothing only if they are that generation's voters.
	epoch := s.findLatestUsedEpoch(marks)
	isUnused := s.IsStoreCurrent() && s.isRecoveryUnfinished() && epoch.Generation() == s.Record.Epoch.Generation() && describeRisk(report) == ""
	if epoch.Generation() > source.History.Last().Epoch.Generation() && !isUnused {
		// The times and sequences of different generations are unrelated.
		report.LostEpoch, report.CurrentAt, report.KnownLostCount = epoch, time.Time{}, 0
	}
	return report
}

// findLatestUsedEpoch returns the latest epoch in whose generation the shard may have acknowledged a write.
func (s Shard) findLatestUsedEpoch(marks shard.Marks) (epoch gtid.Epoch) {
	epoch = s.AcceptedRecovery.LostEpoch
	if s.Record.Origin != nil {
		epoch = max(epoch, s.Record.Origin.Epoch)
	}
	for _, mark := range marks {
		epoch = max(epoch, mark.Committed.Epoch)
	}
	for _, health := range slices.AppendSeq(slices.Collect(maps.Values(s.Health)), maps.Values(s.Unlisted)) {
		seen := health.Status.Durable
		epoch = max(epoch, seen.GetSupersedingEpoch(), seen.GetOriginEpoch(), health.Status.SignedRecoveryEpoch)
		// A node that has booted from a recovery's record has only a promise of it, until it learns the origin.
		// The promise of a restored disk is the first epoch of a generation that no recovery may ever have started.
		isUnrecorded := !s.IsStoreCurrent() || seen.PromisedEpoch.Generation() > s.Record.Epoch.Generation()
		if seen.IsSuperseded() || isUnrecorded && (seen.PromisedEpoch-1).NextGeneration() != seen.PromisedEpoch {
			epoch = max(epoch, seen.PromisedEpoch)
		}
	}
	return epoch
}

// findLatestLogGeneration returns the latest generation of a log that a recovery can continue from.
func (s Shard) findLatestLogGeneration() (generation uint64) {
	for id, health := range s.Health {
		if s.hasSourceLog(id) {
			generation = max(generation, health.Status.History.Last().Epoch.Generation())
		}
	}
	return generation
}

// listUnprovenVoters returns the voters that may have acknowledged a write that no other one holds.
func (s Shard) listUnprovenVoters() (missing, restarted []string) {
	return s.listUnprovenNodes(s.listPossibleVoters())
}

// listUnprovenNodes is listUnprovenVoters for the possible voters voterIDs.
func (s Shard) listUnprovenNodes(voterIDs []string) (missing, restarted []string) {
	// A voter that has caught up since it started holds all that it has ever
	// acknowledged. Any other may have started from an old copy of its disk.
	restartedZones, hasVerifiedVoter, generation := make(map[[2]string]bool), false, s.findLatestLogGeneration()
	for _, id := range voterIDs {
		switch node, status := s.Layout.Nodes[id], s.Health[id].Status; {
		case !s.hasUsableLog(id) || status.State == shard.StateRebuilding || status.History.Last().Sequence == 0,
			status.Durable.GetSupersedingEpoch() != 0 || status.Durable.IsSuperseded():
			missing = append(missing, id)
		case !status.HasCaughtUp():
			restarted = append(restarted, id)
			restartedZones[[2]string{node.Region, node.Zone}] = true
		case status.History.Last().Epoch.Generation() < generation: // It has caught up with a primary that a forced failover has replaced.
			missing = append(missing, id)
		default:
			hasVerifiedVoter = true
		}
	}
	if len(restartedZones) == 1 && len(missing) == 0 && hasVerifiedVoter {
		return nil, nil // Every rule also keeps each write in another zone.
	}
	return missing, restarted
}

// findNewestMembership returns the membership and the end of the most advanced usable log whose node reports one. Only a voter does.
func (s Shard) findNewestMembership() (durability.Membership, gtid.GTID) {
	var newest shard.Status
	for id, health := range s.Health {
		if status := health.Status; s.hasUsableLog(id) && len(status.Membership.Current.AckSet) > 0 && status.History.Last().Compare(newest.History.Last()) > 0 {
			newest = status.Status
		}
	}
	return newest.Membership, newest.History.Last()
}

// describeRisk says why a recovery may lose acknowledged writes. It returns ""
// only if report proves that none is lost.
func describeRisk(report adminapi.Recovery) string {
	var causes []string
	if len(report.MissingVoters) > 0 {
		causes = append(causes, strings.Join(report.MissingVoters, ", ")+" cannot be fenced")
	}
	if len(report.RestartedVoters) > 0 {
		causes = append(causes, strings.Join(report.RestartedVoters, ", ")+" restarted, possibly from old copies of their disks")
	}
	if report.KnownLostCount > 0 {
		causes = append(causes, fmt.Sprintf("no reachable node has the last %d transactions that are known to exist", report.KnownLostCount))
	}
	if report.LostEpoch.IsForked() {
		causes = append(causes, fmt.Sprintf("%s lacks the fork of the split that created this shard with epoch=%d", report.Source, report.LostEpoch))
		return fmt.Sprintf("%s, so every write that this shard has acknowledged may be lost, as may any of its source after %s", strings.Join(causes, ", and "), report.History.Last())
	}
	if report.LostEpoch != 0 {
		causes = append(causes, fmt.Sprintf("%s has missed the forced failover that led to epoch=%d", report.Source, report.LostEpoch))
		return fmt.Sprintf("%s, so every write acknowledged since that failover may be lost, as may any earlier one after %s, and writes that it discarded may return",
			strings.Join(causes, ", and "), report.History.Last())
	}
	if len(causes) == 0 {
		return ""
	}
	risk := fmt.Sprintf("%s, so acknowledged writes after %s may be lost", strings.Join(causes, ", and "), report.History.Last())
	if !report.CurrentAt.IsZero() {
		risk += "; every write acknowledged before " + report.CurrentAt.UTC().Format("2006-01-02T15:04:05.000Z") + " is kept"
	}
	return risk
}
