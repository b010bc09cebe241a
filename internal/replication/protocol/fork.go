package protocol

import (
	"fmt"
	"reflect"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
)

// This file keeps the log's ownership of slots, and lets the primary of a split's source change it (H1, H4). child.go has the other end.

// splitState is what the log says of splits.
type splitState struct {
	phase split.Phase
	// ownership is that at the log's end, and committed that without its uncommitted forks.
	ownership, committed *split.Ownership
}

// splitChange is a fork or an abort that awaits a sequence from the executor.
type splitChange struct {
	split.Split
	isAbort bool
}

// loadOwnership follows each change of the log's last configuration frame.
func (r *Replica) loadOwnership(log gtid.Checkpoint) {
	origin := r.getOrigin()
	r.split.phase = origin.GetSplitPhase(log)
	ownership := origin.GetOwnership(r.options.Shard, log)
	if origin.AwaitsFork(r.split.phase, origin.SharedEnd) || r.split.phase == split.PhaseForeign {
		ownership = nil
	}
	if !reflect.DeepEqual(ownership, r.split.ownership) {
		r.split.ownership, r.split.committed = ownership, nil
	}
	if r.split.phase == split.PhaseForeign && !r.state.Errant {
		r.report(shard.EventErrant, r.state.PromisedEpoch, "the log ends at %s, with frames of the source that follow the fork", log.Position())
		r.state.Errant, r.state.ErrantEpoch = true, log.Position().Epoch
		r.stopServing()
	}
}

// getCommittedOwnership returns the value of Progress.CommittedOwnership.
func (r *Replica) getCommittedOwnership() *split.Ownership {
	s := &r.split
	if s.committed == s.ownership {
		return s.committed
	}
	forks := s.ownership.ListForks()
	count := slices.IndexFunc(forks, func(fork split.Fork) bool {
		return fork.Source == r.options.Shard && !fork.IsImposed && fork.Last.Sequence > r.commit
	})
	if count < 0 {
		s.committed = s.ownership
	} else if s.committed == nil || len(s.committed.Forks) != count {
		s.committed = split.NewOwnership(r.options.Shard, forks[count].SourceRevision, forks[:count])
	}
	return s.committed
}

// RequestFork asks this primary to give the slots of request to its child. Call it again until it has a result or an error.
// After an error the fork may still commit.
func (r *Replica) RequestFork(request split.Split) (*split.Result, error) {
	return r.requestSplitChange(splitChange{Split: request})
}

// RequestSplitAbort is like RequestFork, but asks that request never take effect. The result has the fork if that came first.
func (r *Replica) RequestSplitAbort(request split.Split) (*split.Result, error) {
	return r.requestSplitChange(splitChange{Split: request, isAbort: true})
}

func (r *Replica) requestSplitChange(change splitChange) (*split.Result, error) {
	if err := r.checkSplit(change.Split); err != nil {
		return nil, err
	}
	// Only the committed ownership is final. So one change at most is in flight.
	if !r.leadership.isEpochCommitted || r.commit < r.primary.ownershipChangedAt {
		return nil, nil
	}
	if result := r.findSplitResult(change.Split); result != nil {
		return result, nil
	}
	if refusal := r.primary.forkRefusal; refusal != nil && !change.isAbort {
		r.primary.forkRefusal = nil
		return nil, refusal
	}
	r.primary.splitChange = &change
	r.publish()
	return nil, nil
}

func (r *Replica) needsFork() bool {
	return r.isAccepting() && r.primary.splitChange != nil && !r.primary.splitChange.isAbort
}

// ProposeFork is like ProposeControlFrame, for the frame that Progress.NeedsFork asks for.
// With a refusal it appends nothing, and RequestFork returns that error.
func (r *Replica) ProposeFork(epoch gtid.Epoch, sequence gtid.Sequence, refusal error) error {
	if !r.needsFork() || epoch != r.leadership.epoch || sequence != r.log.Last().Sequence+1 {
		return shard.ErrNotPrimary
	}
	defer r.publish()
	if refusal != nil {
		r.primary.splitChange, r.primary.forkRefusal = nil, refusal
		return shard.ErrNotPrimary
	}
	r.appendSplitChange()
	return nil
}

func (r *Replica) checkSplit(request split.Split) error {
	switch version := r.stateWriter.saved.FormatVersion; {
	case !r.isPrimary():
		return fmt.Errorf("node=%s is %w", r.options.ID, shard.ErrNotPrimary)
	case request.Source != r.options.Shard:
		return fmt.Errorf("the split is for source=%d, and this is shard=%d", request.Source, r.options.Shard)
	case !version.GetFeatures().HasSplits:
		return fmt.Errorf("a split needs format_version=%d, and shard=%d has format_version=%d", shard.FormatVersion5, r.options.Shard, version)
	case request.ChildEpoch.Generation() > r.leadership.epoch.Generation()+1:
		return fmt.Errorf("child_epoch=%d follows a forced failover that has replaced epoch=%d", request.ChildEpoch, r.leadership.epoch)
	}
	return request.Validate()
}

// findSplitResult returns the outcome of request by the log's ownership, or nil if it is open. No later frame changes an outcome.
func (r *Replica) findSplitResult(request split.Split) *split.Result {
	ownership := r.split.ownership
	refuse := func(format string, arguments ...any) *split.Result {
		return &split.Result{Reason: fmt.Sprintf(format, arguments...)}
	}
	switch fork := ownership.FindFork(request.Child); {
	case fork != nil && fork.ID == request.ID:
		return &split.Result{Fork: fork}
	case fork != nil:
		return refuse("split=%s has already created shard=%d", fork.ID, request.Child)
	case request.ChildEpoch.Generation() <= r.leadership.epoch.Generation():
		return refuse("shard=%d has had a forced failover since the split began", request.Source)
	case ownership.GetRevision() > request.SourceRevision:
		return refuse("the split was canceled, or another split of shard=%d has come first", request.Source)
	case len(ownership.ListForks()) >= split.MaxForkCount:
		return refuse("the history of shard=%d has reached fork_count=%d", request.Source, split.MaxForkCount)
	case slices.ContainsFunc(request.Slots, ownership.ExcludesAny):
		return refuse("shard=%d does not own all of slots=%v", request.Source, request.Slots)
	}
	return nil
}

// appendSplitChange appends the present membership with the ownership that follows from the requested change.
func (r *Replica) appendSplitChange() {
	change, forks := *r.primary.splitChange, slices.Clip(r.split.ownership.ListForks())
	last := gtid.GTID{Epoch: r.leadership.epoch, Sequence: r.log.Last().Sequence + 1}
	if !change.isAbort {
		forks = append(forks, split.Fork{Split: change.Split, Last: last})
		r.report(shard.EventFork, last.Epoch, "split=%s child=%d slots=%v gtid=%s", change.ID, change.Child, change.Slots, last)
	}
	r.primary.splitChange, r.primary.ownershipChangedAt = nil, last.Sequence
	r.appendMembership(r.membership, split.NewOwnership(r.options.Shard, change.SourceRevision+1, forks))
}
