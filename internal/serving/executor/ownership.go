package executor

import (
	"errors"
	"slices"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/serving/command"
)

// This file keeps a request from running on a slot that a fork has given to another shard (H5).

// errMoved is the error of ReasonMoved.
var errMoved = errors.New("the slot belongs to another shard")

// ObserveOwnership is the part of Observe that must precede the apply of the frames which progress commits.
func (e *Executor) ObserveOwnership(committed *split.Ownership) {
	if e.monitor.committedOwnership.Load() != committed {
		e.monitor.committedOwnership.Store(committed)
	}
}

// hasMovedCall reports whether group has a call for which the log's ownership excludes this shard.
func (p *pipeline) hasMovedCall(group *Group) bool {
	ownership := p.progress.Ownership
	return ownership != nil && slices.ContainsFunc(group.requests, func(r request) bool { return ownership.Excludes(r.call.Slot()) })
}

// checkCommittedOwner follows a read of the engine, which may have applied the fork and the deletion of the call's keys since the call was routed.
func (e *Executor) checkCommittedOwner(call *command.Call) error {
	if e.monitor.committedOwnership.Load().Excludes(call.Slot()) {
		return errMoved
	}
	return nil
}

// proposeFork appends the frame that Progress.NeedsFork announces, between two batches.
// Unlike a control frame it counts as state, so that each later redirect waits for its commit.
func (p *pipeline) proposeFork() {
	if p.sealOpenBatch(); p.overlay == nil || p.failure != nil {
		return
	}
	refusal := p.interpreter.CheckSplit(&layeredReader{[]*layer{p.overlay.active, p.overlay.retiring}, p.engine}, p.epoch)
	if err := p.replicator.ProposeFork(p.epoch, p.last+1, refusal); !errors.Is(err, shard.ErrNotPrimary) {
		p.interpreter.ClearWatches()
		p.last++
		p.proposed, p.failure = p.last, err
	}
}
