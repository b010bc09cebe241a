package node

import (
	"context"
	"errors"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

const (
	pollInterval      = 2 * time.Millisecond
	switchoverTimeout = 30 * time.Second
	// leadershipTransferTimeout bounds the switchover of a primary that is stopping, and
	// redirectTimeout how long it then stays to redirect its clients.
	leadershipTransferTimeout = 2 * time.Second
	redirectTimeout           = 8 * time.Second
)

var errStopped = errors.New("the replica is stopping or restarting")

// switchOver returns once a successor is known, or the switchover can no longer take effect.
func (r *ReplicaRuntime) switchOver(ctx context.Context, request nodeapi.SwitchoverRequest) (nodeapi.SwitchoverResult, error) {
	var started nodeapi.Switchover
	err := errStopped
	r.step(func(replica *protocol.Replica) { started, err = nodeapi.StartSwitchover(replica, r.progress, request) })
	if err != nil {
		return nodeapi.SwitchoverResult{}, err
	}

	ctx, cancel := context.WithTimeout(ctx, switchoverTimeout)
	defer cancel()
	var after shard.Progress
	err = r.waitUntil(ctx, func() (isDone bool) {
		r.step(func(replica *protocol.Replica) { after, isDone = r.progress, started.IsDone(replica, r.progress) })
		return isDone
	})
	return started.GetResult(after, err)
}

// transferLeadership gives the primary role, if this node has it, to another voter, and waits for the clients to follow.
func (r *ReplicaRuntime) transferLeadership() {
	if !r.releasePrimaryRole() {
		return
	}
	r.isLeaving.Store(true)
	defer r.isLeaving.Store(false)
	ctx, cancel := context.WithTimeout(r.ctx, redirectTimeout)
	defer cancel()
	// The node remains a voter meanwhile, so it may be elected again.
	for r.server.WaitForRedirects(ctx); r.getProgress().LeaderEpoch != 0 && r.releasePrimaryRole(); {
		r.server.WaitForRedirects(ctx)
	}
}

// releasePrimaryRole returns false if this node is the primary and finds no successor.
func (r *ReplicaRuntime) releasePrimaryRole() bool {
	ctx, cancel := context.WithTimeout(r.ctx, leadershipTransferTimeout)
	defer cancel()
	isPrimary := false
	err := r.waitUntil(ctx, func() (isSettled bool) {
		r.step(func(replica *protocol.Replica) {
			isPrimary = r.progress.LeaderEpoch != 0
			isSettled = !isPrimary || !replica.IsCoordinating() // A running switchover would refuse this one.
		})
		return isSettled
	})
	if err == nil && isPrimary {
		var result nodeapi.SwitchoverResult
		if result, err = r.switchOver(ctx, nodeapi.SwitchoverRequest{}); err == nil {
			r.host.Logger.Info("handed over the primary role", "primary", result.Primary, "epoch", result.Epoch)
		}
	}
	if err != nil {
		r.host.Logger.Warn("stopping without a successor", "error", err)
	}
	return err == nil
}

// waitUntil polls isDone. It serves operators' requests, not clients'.
func (r *ReplicaRuntime) waitUntil(ctx context.Context, isDone func() bool) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for !isDone() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.ctx.Done():
			return errStopped
		}
	}
	return nil
}
