package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

const messageNoRoutes = "LOADING The node has not yet read the cluster's routes from the store"

// nodeView is the node's state as the requests of one read from the socket see
// it. Each part is loaded on first use, so after those requests arrived.
type nodeView struct {
	routes      *metadata.Routes
	hasProgress bool
	progress    shard.Progress
	isDrained   bool
	history     gtid.Set
}

func (c *connection) getRoutes() *metadata.Routes {
	if c.view.routes == nil {
		c.view.routes = c.server.options.Routes()
	}
	return c.view.routes
}

func (c *connection) getProgress() *shard.Progress {
	if !c.view.hasProgress {
		c.view.hasProgress, c.view.progress = true, c.server.executor.Progress()
		c.view.isDrained = c.server.findSelf(c.getRoutes()).Drained
	}
	return &c.view.progress
}

// findSelf returns the zero NodeSpec if routes is nil or does not list this node.
func (s *Server) findSelf(routes *metadata.Routes) metadata.NodeSpec {
	return s.findShardMember(routes, s.options.NodeID)
}

func (s *Server) findShardMember(routes *metadata.Routes, nodeID string) metadata.NodeSpec {
	if routes == nil || s.options.Shard >= len(routes.Shards) {
		return metadata.NodeSpec{}
	}
	node, _ := routes.Shards[s.options.Shard].FindNode(nodeID)
	return node
}

// findPeerAddress implements executor.Stream.FindAddress.
func (s *Server) findPeerAddress(nodeID string) string {
	if nodeID == s.options.NodeID {
		return ""
	}
	return s.findShardMember(s.options.Routes(), nodeID).ClientAddress
}

func (c *connection) refuse(reason, message string) {
	c.server.executor.WriteRefusal(&c.replies, reason, message)
}

// routeCall decides where the prepared call runs: on another shard, on this
// replica's committed state, or through the executor.
func (c *connection) routeCall() {
	call := c.call
	if call.IsWrite() && c.role != config.RoleReadWrite {
		c.refuse("permission", fmt.Sprintf("NOPERM this user has no permissions to run the '%s' command", call.Name()))
		return
	}
	token, hasToken := call.ReadAfter()
	if !c.checkSlot(call.Slot()) || hasToken && !c.waitForToken(token) {
		return
	}
	if c.shouldReadOnReplica(hasToken) {
		c.readOnReplica()
	} else if err := c.submitCall(); err != nil {
		c.server.executor.WriteFailure(&c.replies, err)
	}
}

// checkSlot reports whether this node's shard owns slot, and otherwise replies.
func (c *connection) checkSlot(slot int) bool {
	routes := c.getRoutes()
	if routes == nil {
		c.refuse("loading", messageNoRoutes)
		return false
	}
	if slot == command.NoSlot {
		return true
	}
	shard := hashslot.FindShard(slot, len(routes.Shards))
	if shard == c.server.options.Shard {
		return true
	}
	if primary, ok := routes.Shards[shard].FindNode(routes.Shards[shard].Primary); ok {
		c.server.executor.WriteRedirect(&c.replies, slot, primary.ClientAddress)
	} else {
		c.refuse("no_primary", fmt.Sprintf("CLUSTERDOWN shard=%d has no published primary", shard))
	}
	return false
}

// waitForToken reports whether the engine holds token's transaction within
// TokenTimeout of the request's arrival, and otherwise replies (P3).
func (c *connection) waitForToken(token gtid.Token) bool {
	options := &c.server.options
	if token.Shard != options.Shard {
		c.refuse("token", fmt.Sprintf("ERR token=%s is not from the key's shard=%d", token, options.Shard))
		return false
	}
	if c.view.history.Contains(token.GTID) {
		return true
	}
	// An applied frame of a later epoch, or at the token's sequence, decides.
	isDecided := func() bool {
		c.view.history = options.Engine.Applied().History
		last := c.view.history.Last()
		return last.Sequence >= token.Sequence || last.Epoch > token.Epoch
	}
	if !isDecided() {
		c.flush()
		ctx, cancel := context.WithDeadline(c.ctx, c.receivedAt.Add(options.TokenTimeout))
		c.server.executor.WaitUntilApplied(ctx, token.Sequence)
		cancel()
		if !isDecided() {
			c.refuse("stale", fmt.Sprintf("STALE token=%s was not applied within timeout=%v; applied_gtid=%s",
				token, options.TokenTimeout, c.view.history.Last()))
			return false
		}
	}
	if !c.view.history.Contains(token.GTID) {
		c.refuse("token", fmt.Sprintf("ERR token=%s is not in this shard's history", token))
		return false
	}
	return true
}

// shouldReadOnReplica reports whether this node is a replica that may answer the
// call. A drained one leaves it to the executor, which redirects it.
func (c *connection) shouldReadOnReplica(hasToken bool) bool {
	hasKeys := c.call.Slot() != command.NoSlot
	if c.call.RequiresPrimary() || hasKeys && !hasToken && !c.isReadOnly || c.getProgress().LeaderEpoch != 0 {
		return false
	}
	// The node may be promoted, and execute the connection's held writes, meanwhile.
	c.drain()
	return c.getProgress().LeaderEpoch == 0 && (!hasKeys || !c.view.isDrained)
}

// readOnReplica answers from one committed prefix, unless that is too old (D4, P3).
func (c *connection) readOnReplica() {
	options, progress := &c.server.options, c.getProgress()
	if !progress.Readable || options.Engine.AppliedSequence() < progress.ReadableFrom {
		c.refuse("loading", "LOADING The replica has not caught up with the shard's history")
		return
	}
	if age := c.receivedAt.Sub(progress.CurrentAt); age > options.MaxStaleness {
		c.refuse("stale", fmt.Sprintf("STALE The replica was last current at time=%s, more than max_staleness=%v ago",
			progress.CurrentAt.UTC().Format(time.RFC3339), options.MaxStaleness))
		return
	}
	err := c.retryWithMemory(func() error { return c.server.executor.ReadCommitted(c.call, &c.replies, &c.replyMemory) })
	if err != nil {
		c.server.executor.WriteFailure(&c.replies, err)
	}
}

// submitCall adds the call to the open group.
func (c *connection) submitCall() error {
	if c.shouldReadCommitted() {
		if err := c.addToGroup(true); !errors.Is(err, executor.ErrNotServing) {
			return err
		}
	}
	return c.addToGroup(false)
}

// shouldReadCommitted keeps range reads off the executor's goroutine. That needs
// the connection's earlier requests answered first, so a short range read in the
// middle of a pipeline goes to the executor after all.
func (c *connection) shouldReadCommitted() bool {
	call := c.call
	if !call.IsRangeRead() || call.RequiresPrimary() || !c.server.executor.IsServing() {
		return false
	}
	if c.group != nil && !c.group.IsCommittedRead() || c.output.hasOverlayRequests() {
		if c.acquireStorageReader(); !call.IsKeyScan() && c.server.executor.IsSmallRead(call) {
			return false
		}
		c.drain()
	}
	return true
}

func (c *connection) addToGroup(isCommittedRead bool) error {
	if len(c.replies.Buffer) > 0 || c.group != nil && c.group.IsCommittedRead() != isCommittedRead {
		c.flush()
	}
	return c.retryWithMemory(func() (err error) {
		if c.group == nil {
			c.group = c.newExchange()
		}
		if isCommittedRead {
			c.call, err = c.server.executor.AddCommittedRead(&c.group.Group, c.call)
		} else {
			c.call, err = c.server.executor.Add(&c.group.Group, c.call)
		}
		return err
	})
}
