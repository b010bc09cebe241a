package server

import (
	"example.com/cascade/internal/serving/command"
)

// executionPath is the way in which a data command of this node's shard runs. docs/serving.md has the table.
type executionPath int

const (
	// pathExecutor queues the call in the executor, which runs it inline or in
	// the background. If another node is the primary, it is forwarded or redirected.
	pathExecutor executionPath = iota
	// pathSnapshotRead keeps a long read on the primary off the executor's goroutine, which only confirms the epoch.
	pathSnapshotRead
	// pathReplicaRead answers from a replica's committed prefix.
	pathReplicaRead
	// pathStale refuses a SCAN that could miss a refused write, and has no slot for a redirect.
	pathStale
)

// chooseExecutionPath waits for the connection's earlier requests if the path has to follow their replies.
func (r *router) chooseExecutionPath(call *command.Call) executionPath {
	p, hasKeys := r.pipeline, call.Slot() != command.NoSlot
	_, hasToken := call.ReadAfter()
	allowsReplica := !call.RequiresPrimary() && (!hasKeys || hasToken || r.session.isReadOnly) && !p.stream.IsResumable()
	if allowsReplica && r.getProgress().LeaderEpoch == 0 {
		p.drain() // The node may be promoted, and execute the connection's held writes, meanwhile.
		switch progress := r.getProgress(); {
		case progress.LeaderEpoch != 0, p.stream.IsRefusing(), progress.CurrentAt.Before(p.forwardQueue.getLastReplyTime()):
		case call.IsKeyScan() && p.refuser.hasRefusedWrite.Load():
			return pathStale
		case !hasKeys || !r.view.isDrained && !p.refuser.hasRefusedWrite.Load():
			return pathReplicaRead
		}
	}
	// After a re-election, a pipeline without a pause would otherwise be forwarded to this node itself.
	if p.stream.IsSuspended() && p.executor.IsServing() {
		p.drain()
	}
	if !call.MayBeLarge() || call.RequiresPrimary() || !p.executor.IsServing() {
		return pathExecutor
	}
	// A snapshot has the connection's earlier writes only once they are answered. A short range read does not wait for that.
	if p.hasOverlayRequests() {
		if p.acquirePermit(p.permit.share.data, true); !call.IsKeyScan() && p.executor.IsSmallRead(call) {
			return pathExecutor
		}
		p.drain()
	}
	return pathSnapshotRead
}
