package server

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
)

// This file routes the requests and the tokens of slots that a split has moved (H5, H7).

const (
	// forkTimeout is how long a child's node holds a request for its source's slot, since the fork may be on its way.
	forkTimeout      = 250 * time.Millisecond
	forkPollInterval = 500 * time.Microsecond
)

// markIfOutdated follows a command that package routing sends. Before release 0.5.0 that repeats
// a request on the same shard after MOVED until its timeout, which delays the requests behind it.
func (c *connection) markIfOutdated() {
	if c.session.AcceptsRedirect && !c.session.FollowsSplits && !c.pipeline.refuser.isOutdated.Swap(true) {
		c.server.outdatedClients.Store(c, nil)
	}
}

// FindOutdatedClient returns the address of a gateway or Go client that cannot follow a split, or "".
func (s *Server) FindOutdatedClient() string {
	for c := range s.outdatedClients.Range {
		return c.(*connection).Socket.RemoteAddr().String()
	}
	return ""
}

// getScanScope implements command.Call.SetScanScope. The only shard of a cluster is scanned through gateways too.
func (r *router) getScanScope() command.ScanScope {
	slots := r.server.options.Routes().Slots
	return command.ScanScope{Slots: slots, Shard: r.server.options.Shard, MustOwnAllSlots: slots.InitialShardCount == 1 && r.pipeline.stream.IsResumable()}
}

// writeMoved sends call to the primary of the shard that routes name for its slot.
func (r *refuser) writeMoved(replies *resp.Writer, call *command.Call, routes *topology.Routes) {
	owner := routes.Slots.GetOwner(call.Slot())
	if r.isOutdated.Load() && owner >= routes.Slots.InitialShardCount {
		r.writeRefusal(replies, call, refusal{"outdated_client", errorcode.NoPermission, fmt.Sprintf(
			"This attempt was not executed: a split has moved the key to shard=%d, which this gateway or Go client cannot follow; upgrade it to release 0.5.0", owner)})
		return
	}
	r.server.options.VerifyRoutes()
	r.recordRefusal(call)
	if primary, ok := routes.Shards[owner].FindNode(routes.Shards[owner].Primary); ok {
		r.server.writeRedirect(replies, call.Slot(), primary.ClientAddress)
	} else {
		r.writeRefusal(replies, call, refusal{"no_primary", errorcode.Unavailable, fmt.Sprintf("shard=%d has no published primary", owner)})
	}
}

// waitForFork reports whether this node's routes have changed, after a wait that only a node which follows the shard owner makes.
// Without it, the source and this node would redirect a request to each other until the fork arrives.
func (r *router) waitForFork(routes *topology.Routes, owner int) bool {
	own := r.server.options.Shard
	if own >= len(routes.Shards) || routes.Shards[own].Source == nil || routes.Shards[own].Source.Shard != owner {
		return false
	}
	if r.server.executor.Progress().AwaitsFork {
		r.waitForProgress(time.Now().Add(forkTimeout), forkPollInterval, func(progress shard.Progress) bool { return !progress.AwaitsFork })
	}
	r.getView().routes = nil
	return r.getRoutes().Slots != routes.Slots
}

// waitForProgress reports whether isReached has held before deadline.
func (r *router) waitForProgress(deadline time.Time, interval time.Duration, isReached func(shard.Progress) bool) bool {
	r.pipeline.detach()
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = wakeup.Sleep(ctx, interval) {
		if isReached(r.server.executor.Progress()) {
			return true
		}
	}
	return false
}

// waitUntilCurrent reports whether the engine has held the whole committed history at some time since receivedAt, within tokenTimeout.
func (r *router) waitUntilCurrent(receivedAt time.Time) bool {
	return r.waitForProgress(receivedAt.Add(tokenTimeout), currencyPollInterval, func(progress shard.Progress) bool {
		return progress.Readable && !progress.CurrentAt.Before(receivedAt)
	})
}

// translateToken returns the GTID for which call must wait in place of token, which is of another shard. Otherwise it replies.
func (r *router) translateToken(call *command.Call, token gtid.Token, receivedAt time.Time) (gtid.GTID, bool) {
	translate := func() (gtid.GTID, bool) {
		ownership := r.server.executor.Progress().CommittedOwnership
		if id, isAncestor := ownership.TranslateToken(token); isAncestor {
			return id, true
		}
		// Any other relative shares the history before a fork.
		return token.GTID, ownership != nil && r.server.options.Engine.Applied().History.MayContain(token.GTID)
	}
	if id, isFound := translate(); isFound {
		return id, r.checkTokenOrigin(token)
	}
	if routes := r.getRoutes(); token.Epoch.IsForked() || len(routes.Shards) > routes.Slots.InitialShardCount {
		if !r.waitUntilCurrent(receivedAt) {
			r.refuse("stale", errorcode.Stale, "token=%s may follow a split that this node has not applied", token)
			return gtid.GTID{}, false
		}
		if !r.checkSlot(call) {
			return gtid.GTID{}, false
		}
		if id, isFound := translate(); isFound {
			return id, r.checkTokenOrigin(token)
		}
	}
	r.refuse("token", errorcode.Generic, "token=%s is not from the key's shard=%d", token, r.server.options.Shard)
	return gtid.GTID{}, false
}

// checkTokenOrigin reports whether the routes support the translation of token, and otherwise replies. They may lag behind a forced failover.
func (r *router) checkTokenOrigin(token gtid.Token) bool {
	var sourceEpoch gtid.Epoch
	if routes := r.getRoutes(); token.Shard >= 0 && token.Shard < len(routes.Shards) {
		sourceEpoch = routes.Shards[token.Shard].Epoch
	}
	if !r.server.executor.Progress().CommittedOwnership.MayBeForeign(token, sourceEpoch) {
		return true
	}
	r.server.options.VerifyRoutes()
	r.refuse("stale", errorcode.Stale, "token=%s is of another cluster, or of a forced failover that this node does not know; its shard has epoch=%d", token, sourceEpoch)
	return false
}
