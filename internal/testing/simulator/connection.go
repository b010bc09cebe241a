package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/tree"
)

// windowSize is the number of append messages in flight at which a downstream blocks.
const windowSize = 8

// maxFrameDuration is the longest that one frame occupies a slow link.
const maxFrameDuration = 400 * time.Millisecond

// connection is a TCP connection that carries one stream.
type connection struct {
	child, parent socket
	subscriber    durability.Member
	mode          tree.Mode
	epoch         gtid.Epoch
	streamID      tree.StreamID
	downstreamID  tree.DownstreamID

	// cursor is not nil while the downstream is started.
	cursor    *wal.Cursor
	shipper   tree.Shipper
	shippedAt time.Duration
}

// socket is one end of a connection.
type socket struct {
	node *node
	// process is nil at the parent until it accepts the connection.
	process *process
	peer    *socket
	// inbox holds the packets on their way to this socket, in order.
	inbox []packet
	// isClosed drops the packets that arrive.
	isClosed bool
	// reportClosed tells the replica that the peer has closed the connection.
	reportClosed func()
	receive      func()
}

type packet struct {
	arrivesAt time.Duration
	deliver   func()
}

// send queues deliver, which the peer's process runs after all earlier packets.
func (s *socket) send(deliver func()) { s.sendAfter(0, deliver) }

func (s *socket) sendAfter(delay time.Duration, deliver func()) {
	if s.isClosed || s.peer.isClosed {
		return
	}
	latency := delay + s.node.drawLatencyTo(s.peer.node)
	if s.peer.inbox = append(s.peer.inbox, packet{s.node.now + latency, deliver}); len(s.peer.inbox) == 1 {
		s.node.schedule(latency, s.peer.receive)
	}
}

// close lets the peer read what was sent, and then the end of the stream.
func (s *socket) close() {
	s.send(s.peer.reset)
	s.isClosed = true
}

// reset ends the connection at this socket, and tells its process.
func (s *socket) reset() {
	if !s.isClosed && s.process != nil {
		s.process.schedule(0, s.reportClosed)
	}
	s.isClosed = true
}

// receivePacket delivers the first packet of the inbox, or retries later.
func (s *socket) receivePacket() {
	n := s.node
	switch {
	case s.isClosed:
		s.inbox = nil
	case n.isCutFrom(s.peer.node) || n.isPoweredOff:
		n.schedule(n.drawDuration(retransmitInterval/4, retransmitInterval), s.receive)
	case n.process != nil && n.process.isPaused():
		n.schedule(min(n.process.pausedUntil-n.now, retransmitInterval), s.receive)
	case n.getRunningProcess() == nil || s.process != nil && s.process != n.process:
		s.close() // The kernel answers for a process that is gone.
	default:
		deliver := s.inbox[0].deliver
		if s.inbox = s.inbox[1:]; len(s.inbox) > 0 {
			n.schedule(max(s.inbox[0].arrivesAt-n.now, 0), s.receive)
		}
		n.process.step(deliver)
	}
}

// OpenStream implements protocol.Effects.
func (p *process) OpenStream(id tree.StreamID, parent string, subscription tree.Subscription) {
	p.tracef(p.id, "  open stream=%d parent=%s mode=%d epoch=%d after=%s", id, parent, subscription.Mode, subscription.Epoch, subscription.Log.Position())
	p.openedStreamCount++
	c := &connection{streamID: id, subscriber: subscription.Child, mode: subscription.Mode, epoch: subscription.Epoch}
	c.child = socket{node: p.node, process: p, peer: &c.parent, receive: c.child.receivePacket, reportClosed: func() {
		p.tracef(p.id, "  stream=%d closed by parent=%s", id, parent)
		p.replica.HandleStreamClosed(id)
	}}
	c.parent = socket{node: p.findParent(parent), peer: &c.child, receive: c.parent.receivePacket, reportClosed: func() {
		c.parent.process.replica.HandleDownstreamClosed(c.downstreamID)
	}}
	p.streams = append(p.streams, c)
	c.child.send(func() { c.parent.node.process.acceptConnection(c, subscription) })
}

func (p *process) acceptConnection(c *connection, subscription tree.Subscription) {
	if child := c.child.node; child.simulation == p.simulation && !child.knowsPeer(p.id) || !p.authorizesSubscription(c) {
		c.parent.close()
		return
	}
	p.lastDownstreamID++
	c.parent.process, c.downstreamID = p, p.lastDownstreamID
	p.downstreams = append(p.downstreams, c)
	p.replica.HandleSubscription(c.downstreamID, subscription)
}

func (p *process) findStream(id tree.StreamID) int {
	return slices.IndexFunc(p.streams, func(c *connection) bool { return c.streamID == id })
}

func (p *process) findDownstream(id tree.DownstreamID) int {
	return slices.IndexFunc(p.downstreams, func(c *connection) bool { return c.downstreamID == id })
}

// SendAck implements protocol.Effects.
func (p *process) SendAck(id tree.StreamID, ack tree.Ack) {
	c := p.streams[p.findStream(id)]
	c.child.send(func() {
		parent := c.parent.process
		if parent.replica.HandleAck(c.downstreamID, ack); c.cursor != nil && !c.parent.isClosed {
			p.checker.recordAck(parent, c.subscriber, ack.Synced)
		}
	})
}

// CloseStream implements protocol.Effects.
func (p *process) CloseStream(id tree.StreamID) {
	index := p.findStream(id)
	p.streams[index].child.close()
	p.streams = slices.Delete(p.streams, index, index+1)
}

// StartDownstream implements protocol.Effects.
func (p *process) StartDownstream(id tree.DownstreamID, mode tree.Mode, after gtid.Position, _ bool) {
	c := p.downstreams[p.findDownstream(id)]
	// A real downstream runs on its own goroutine, and may ship the published state at once.
	if state := p.parentState; mode == tree.ModeTail && state.LeaderEpoch != c.epoch || after.Sequence > state.Last {
		p.failf("T8", "node=%s starts a downstream with mode=%d epoch=%d after=%s, but has published leader_epoch=%d last=%d", p.id, mode, c.epoch, after, state.LeaderEpoch, state.Last)
	}
	cursor, err := peer.OpenCursor(p.log, after)
	if err != nil {
		p.failDownstream(c, err)
		return
	}
	if mode == tree.ModeHeartbeat {
		p.statistics["chained_downstream"]++
	}
	c.cursor, c.shipper = cursor, tree.Shipper{Downstream: id, Mode: mode, Cursor: cursor}
}

func (p *process) failDownstream(c *connection, err error) {
	c.cursor = nil
	if reason, isRefusal := peer.FindRefusalReason(err); isRefusal {
		p.schedule(0, func() { p.replica.HandleDownstreamFailure(c.downstreamID, reason) })
	} else {
		p.schedule(0, c.parent.reportClosed)
	}
}

// SendRefusal implements protocol.Effects.
func (p *process) SendRefusal(id tree.DownstreamID, refusal tree.Refusal) {
	c := p.downstreams[p.findDownstream(id)]
	c.parent.send(func() {
		p.tracef(c.child.node.id, "  stream=%d refused by parent=%s: %+v", c.streamID, p.id, refusal)
		c.child.process.replica.HandleRefusal(c.streamID, refusal)
	})
}

// CloseDownstream implements protocol.Effects.
func (p *process) CloseDownstream(id tree.DownstreamID) {
	index := p.findDownstream(id)
	p.downstreams[index].parent.close()
	p.downstreams = slices.Delete(p.downstreams, index, index+1)
}

// ship sends what the downstream's Shipper has, as far as the window allows.
func (p *process) ship(c *connection) {
	for c.cursor != nil && len(c.child.inbox) < windowSize {
		message, isNeeded, err := c.shipper.Next(p.parentState, p.config.maxAppendSize, p.now-c.shippedAt >= tree.HeartbeatInterval)
		if err != nil {
			p.failDownstream(c, err)
		}
		if !isNeeded {
			return
		}
		p.sendAppend(c, message)
	}
}

func (p *process) sendAppend(c *connection, message tree.AppendMessage) {
	c.shippedAt = p.now
	p.checker.checkAppendMessage(p, c.shipper.Mode, message.Frames)
	c.parent.sendAfter(p.reserveLink(len(message.Frames)), func() { c.child.process.receiveAppend(c, message) })
}

// reserveLink returns how long the node takes to transmit frameCount more frames.
func (n *node) reserveLink(frameCount int) time.Duration {
	if n.now >= n.slowLinkUntil {
		return 0
	}
	n.linkIdleAt = min(max(n.linkIdleAt, n.now)+time.Duration(frameCount)*n.drawSkewedDuration(maxFrameDuration), n.slowLinkUntil)
	return n.linkIdleAt - n.now
}

func (p *process) receiveAppend(c *connection, message tree.AppendMessage) {
	if count := len(message.Frames); count > 0 && p.trace != nil {
		p.tracef(p.id, "  from %s: stream=%d frames up to %s commit=%d", c.parent.node.id, c.streamID, message.Frames[count-1].Position(), message.Commit)
	}
	p.lowestParentCommit = min(p.lowestParentCommit, message.Commit)
	p.replica.HandleAppend(c.streamID, message)
}
