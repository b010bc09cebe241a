package server

import (
	"bytes"
	"context"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// tokenTimeout is how long READAFTER waits for its token.
const tokenTimeout = time.Second

// currencyPollInterval paces waitUntilCurrent.
const currencyPollInterval = 5 * time.Millisecond

// router decides where a connection's calls run: on another shard, on this
// replica's committed state, or through the executor.
type router struct {
	ctx      context.Context
	server   *Server
	session  *session
	pipeline *pipeline
	replies  *resp.Writer
	view     nodeView
	// redirectRoutes is nil, or has made the first redirect to another shard in the burst redirectBurst.
	redirectRoutes *topology.Routes
	redirectBurst  uint64
}

// nodeView is the node's state as the requests between two flushes see it. Each
// part is loaded on first use, so after those requests arrived.
type nodeView struct {
	flushCount  uint64
	routes      *topology.Routes
	hasProgress bool
	progress    shard.Progress
	isDrained   bool
	history     gtid.Set
}

func (r *router) getView() *nodeView {
	if r.view.flushCount != r.pipeline.flushCount {
		r.view = nodeView{flushCount: r.pipeline.flushCount}
	}
	return &r.view
}

func (r *router) getRoutes() *topology.Routes {
	view := r.getView()
	if view.routes == nil {
		view.routes = r.server.options.Routes()
	}
	return view.routes
}

func (r *router) getProgress() *shard.Progress {
	view := r.getView()
	if !view.hasProgress {
		view.hasProgress, view.progress = true, r.server.executor.Progress()
		view.isDrained = r.server.topology.findSelf(r.getRoutes()).Drained
	}
	return &view.progress
}

// refuse replies with an error, which the metrics count under reason.
func (r *router) refuse(reason string, code errorcode.Code, format string, values ...any) {
	r.server.writeError(r.replies, reason, code.Sprintf(format, values...))
}

// routeCall answers or submits the pipeline's prepared call, which arrived at receivedAt.
func (r *router) routeCall(call *command.Call, receivedAt time.Time) {
	r.pipeline.acquirePermit(r.pipeline.permit.share.data, r.pipeline.mayBlock() && r.pipeline.admission.refusal == nil)
	token, hasToken := call.ReadAfter()
	if !r.checkWatchSize(call) || !r.checkPermission(call) || !r.checkSlot(call) || !r.pipeline.admission.admit(call) || hasToken && !r.waitForToken(call, token, receivedAt) {
		call.RecordRefusal()
		return
	}
	if call.UsesSession() {
		call.SetAccount(r.session.user)
	}
	r.server.options.LoadMeter.RecordKeys(call.Keys()...)
	if call.IsKeyScan() {
		call.SetScanScope(r.getScanScope)
	}
	r.waitForChannels(call)
	r.waitForClock(call)
	r.waitForBalanceTime(call, receivedAt)
	var err error
	switch path := r.chooseExecutionPath(call); path {
	case pathExecutor, pathSnapshotRead:
		err = r.pipeline.submit(path)
	case pathReplicaRead:
		if r.checkReadable(receivedAt) {
			err = r.pipeline.readCommitted()
		}
	case pathStale:
		r.refuse("stale", errorcode.Stale, "This replica has refused a write of the connection; send SCAN to the primary, or on a new connection")
	}
	if err != nil {
		failure := executor.NewFailure(call, err)
		if r.pipeline.stream.IsResumable() {
			r.pipeline.stream.RecordRejection()
		} else if failure.Reason != executor.ReasonMoved {
			r.pipeline.drain() // The rejection must not extend to the earlier requests.
			r.pipeline.stream.RecordRejection()
		}
		r.pipeline.refuser.writeFailure(r.replies, failure)
	}
}

// redirectQueuedCall replaces the QUEUED of a call that another node must execute by MOVED, as Valkey
// does, unless this node will forward the transaction. After a watch, it is the EXEC that aborts.
func (r *router) redirectQueuedCall() {
	const queuedReply = "+QUEUED\r\n"
	call, routes := r.session.GetLastQueued(), r.getRoutes()
	if call == nil || call.Slot() == command.NoSlot || routes == nil || r.session.IsWatching() || r.pipeline.stream.IsResumable() ||
		!bytes.HasSuffix(r.replies.Buffer, []byte(queuedReply)) {
		return
	}
	// A write that the role forbids must get its refusal from this node too.
	if call.IsWrite() && r.session.role != config.RoleReadWrite {
		return
	}
	isOwnShard := routes.Slots.GetOwner(call.Slot()) == r.server.options.Shard
	if isOwnShard && (r.getProgress().LeaderEpoch != 0 || r.getProgress().PrimaryLost || r.session.isReadOnly && !call.IsWrite() || r.mayForwardTransaction()) {
		return
	}
	r.replies.Buffer = r.replies.Buffer[:len(r.replies.Buffer)-len(queuedReply)]
	if !r.checkSlot(call) {
		r.session.Abort()
		return
	}
	r.pipeline.drain() // The transaction must not overtake a request that is being forwarded.
	progress := r.getProgress()
	if address := r.server.topology.findPeerAddress(progress.Primary); address != "" && progress.LeaderEpoch == 0 && !progress.PrimaryLost {
		r.session.Abort()
		r.pipeline.stream.RefuseBurst()
		r.pipeline.refuser.recordRetry(call)
		r.server.forwarder.recordRequest()
		r.server.writeRedirect(r.replies, call.Slot(), address)
	} else {
		r.replies.Buffer = append(r.replies.Buffer, queuedReply...)
	}
}

func (r *router) mayForwardTransaction() bool {
	return r.session.mayForward() && r.pipeline.refuser.mayForward() && !r.server.forwarder.tryRedirect()
}

// checkWatchSize reports whether there is memory for the keys that call watches, and otherwise replies.
func (r *router) checkWatchSize(call *command.Call) bool {
	if call.Name() != "watch" {
		return true
	}
	err := r.pipeline.client.Quota.ReserveWatches(r.session.Size())
	if err != nil {
		r.session.InvalidateWatches()
		r.pipeline.refuser.writeFailure(r.replies, executor.NewFailure(call, err))
	}
	return err == nil
}

// checkPermission reports whether the connection's role may run call, and otherwise replies.
func (r *router) checkPermission(call *command.Call) bool {
	switch role := r.session.role; {
	case !call.RequiresPrimary(), role == config.RoleReadWrite, role == config.RoleReadOnly && !call.IsWrite():
		return true
	case role != config.RolePayments:
		r.refuse("permission", errorcode.NoPermission, "this user has no permissions to run the '%s' command", call.Name())
		return false
	}
	err := r.session.RestrictToPayments(call, func() shard.FormatVersion { return r.getProgress().FormatVersion })
	if err != nil {
		r.server.writeError(r.replies, "permission", err.Error())
	}
	return err == nil
}

// checkSlot reports whether this node's shard owns the slot of call, and otherwise replies.
func (r *router) checkSlot(call *command.Call) bool {
	slot, routes := call.Slot(), r.getRoutes()
	if !r.server.checkRoutes(r.replies, routes) {
		r.pipeline.stream.RefuseBurst()
		r.pipeline.refuser.recordRefusal(call)
		return false
	}
	if slot == command.NoSlot {
		return true
	}
	if r.redirectRoutes != nil && r.redirectBurst != r.pipeline.stream.GetBurst() {
		r.redirectRoutes = nil
	}
	switch own, owner := r.server.options.Shard, routes.Slots.GetOwner(slot); {
	case owner == own && (r.redirectRoutes == nil || r.redirectRoutes.Slots.GetOwner(slot) == own):
		return true
	case owner == own: // The slot has arrived within the burst, and call must not overtake a redirected request.
		routes = r.redirectRoutes
	case r.redirectRoutes != nil:
	case r.waitForFork(routes, owner):
		return r.checkSlot(call)
	default:
		r.redirectRoutes, r.redirectBurst = routes, r.pipeline.stream.GetBurst()
	}
	r.pipeline.refuser.writeMoved(r.replies, call, routes)
	return false
}

// waitForToken reports whether the engine holds token's transaction within
// tokenTimeout of receivedAt, and otherwise replies (P3).
func (r *router) waitForToken(call *command.Call, token gtid.Token, receivedAt time.Time) bool {
	options := &r.server.options
	if token.Shard != options.Shard {
		var isValid bool
		if token.GTID, isValid = r.translateToken(call, token, receivedAt); !isValid {
			return false
		}
	}
	history := r.getView().history
	if history.MayContain(token.GTID) && !history.IsAmbiguous(token.GTID) {
		return true
	}
	isDecided := func() bool {
		history = options.Engine.Applied().History
		return !history.MayReach(token.GTID)
	}
	if !isDecided() {
		r.waitUntilApplied(token.Sequence, receivedAt)
		if !isDecided() {
			r.refuse("stale", errorcode.Stale, "token=%s was not applied within timeout=%v; applied_gtid=%s",
				token, tokenTimeout, history.Last())
			return false
		}
	}
	r.getView().history = history
	if history.IsAmbiguous(token.GTID) {
		r.refuse("token", errorcode.BadToken, "token=%s %s", token, errorcode.AmbiguousTokenText)
		return false
	}
	if !history.MayContain(token.GTID) {
		if r.checkMayDeny(token.GTID, receivedAt) {
			r.refuse("token", errorcode.Generic, "token=%s is not in this shard's history", token)
		}
		return false
	}
	return true
}

// checkMayDeny reports whether this node may call id foreign, and otherwise replies. An id of a later generation may be
// from a forced failover that has replaced this node's history, unless the node has been current since receivedAt.
func (r *router) checkMayDeny(id gtid.GTID, receivedAt time.Time) bool {
	last := r.server.options.Engine.Applied().History.Last()
	if id.Epoch.Generation() <= last.Epoch.Generation() {
		return true
	}
	if r.waitUntilCurrent(receivedAt) {
		return true
	}
	r.refuse("stale", errorcode.Stale, "gtid=%s may follow a forced failover that this node has missed; applied_gtid=%s", id, last)
	return false
}

// checkReadable reports whether this replica's committed prefix is recent enough
// for a read that arrived at receivedAt, and otherwise replies (D4, P3).
func (r *router) checkReadable(receivedAt time.Time) bool {
	if r.pipeline.hasSubmitted && !r.waitForCommitted(receivedAt) {
		return false
	}
	options, progress := &r.server.options, r.getProgress()
	if !progress.Readable || options.Engine.AppliedSequence() < progress.ReadableFrom {
		r.refuse("loading", errorcode.Loading, "The replica has not caught up with the shard's history")
		r.pipeline.stream.RefuseWrites() // A library repeats the whole pipeline after LOADING.
		return false
	}
	if age := receivedAt.Sub(progress.CurrentAt); age > options.MaxStaleness-options.Suspensions.MeasureSince(progress.CurrentAt) {
		r.refuse("stale", errorcode.Stale, "The replica was last current at time=%s, more than max_staleness=%v ago",
			progress.CurrentAt.UTC().Format(time.RFC3339), options.MaxStaleness)
		return false
	}
	return true
}

// waitForCommitted reports whether the engine holds all that this node has answered
// as the primary within tokenTimeout of receivedAt, and otherwise replies.
func (r *router) waitForCommitted(receivedAt time.Time) bool {
	commit := r.server.executor.Progress().Commit
	if r.server.options.Engine.AppliedSequence() < commit && !r.waitUntilApplied(commit, receivedAt) {
		r.refuse("stale", errorcode.Stale, "sequence=%d, which the connection may have seen, was not applied within timeout=%v", commit, tokenTimeout)
		return false
	}
	r.pipeline.hasSubmitted = false
	return true
}

func (r *router) waitUntilApplied(sequence gtid.Sequence, receivedAt time.Time) bool {
	r.pipeline.detach()
	ctx, cancel := context.WithDeadline(r.ctx, receivedAt.Add(tokenTimeout))
	defer cancel()
	return r.server.executor.WaitUntilApplied(ctx, sequence)
}
