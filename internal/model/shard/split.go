package shard

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// GetSplitPhase returns how far log has come toward the history of the shard, or "" if no split has created that (H2).
func (o Origin) GetSplitPhase(log gtid.Checkpoint) split.Phase {
	if o.SplitID == "" {
		return ""
	}
	logged, last := ParseOwnership(log), log.History.Last()
	switch fork := o.findOwnFork(logged.ListForks()); {
	case fork == nil && last.Epoch.Generation() < o.Epoch.Generation():
		return split.PhaseFollowing
	case fork == nil: // The source has had a forced failover.
	case logged.Shard == fork.Child:
		return split.PhaseActive
	case logged.Shard == fork.Source && fork.Last == last && !fork.IsImposed:
		return split.PhaseForked
	}
	return split.PhaseForeign
}

// AwaitsFork reports whether a log in phase that ends at last lacks frames which every primary must take from the other side
// of a split: a child's fork (H3), or after a forced failover those up to SharedEnd (H8).
func (o Origin) AwaitsFork(phase split.Phase, last gtid.GTID) bool {
	return phase == split.PhaseFollowing && o.findOwnFork(o.Forks) == nil || last.Compare(o.SharedEnd) < 0
}

func (o Origin) findOwnFork(forks []split.Fork) *split.Fork {
	if index := slices.IndexFunc(forks, func(fork split.Fork) bool { return fork.ID == o.SplitID }); index >= 0 {
		return &forks[index]
	}
	return nil
}

// GetOwnership returns the ownership with which a primary of shardID would continue log. That has the forks of a forced failover (H6).
func (o Origin) GetOwnership(shardID int, log gtid.Checkpoint) *split.Ownership {
	logged, last := ParseOwnership(log), log.History.Last()
	if last.Epoch >= o.Epoch {
		return logged
	}
	forks := slices.Clone(logged.ListForks())
	for _, fork := range o.Forks {
		if logged.FindFork(fork.Child) == nil {
			forks = append(forks, split.Fork{Split: fork.Split, Last: last, IsImposed: true})
		}
	}
	if logged == nil && len(forks) == 0 {
		return nil
	}
	return split.NewOwnership(shardID, logged.GetRevision(), forks)
}

// ParseOwnership returns that of the last configuration frame of log. It leaves the error of an invalid configuration to GetMembership.
func ParseOwnership(log gtid.Checkpoint) *split.Ownership {
	if log.Configuration == "" {
		return nil
	}
	membership, _ := durability.ParseMembership(log.Configuration)
	return membership.Ownership
}
