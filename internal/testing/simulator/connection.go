package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/protocol"
)

// windowSize is the number of shipments in flight at which a feed blocks.
const windowSize = 8

// maxFrameDuration is the longest that one frame occupies a slow link.
const maxFrameDuration = 400 * time.Millisecond

// connection is a TCP connection that carries one stream.
type connection struct {
	child, parent socket
	subscriber    durability.Member
	mode          protocol.Mode
	epoch         gtid.Epoch
	streamID      protocol.StreamID
	feedID        protocol.FeedID

	// cursor is not nil while the feed is started.
	cursor    *wal.Cursor
	shipper   protocol.Shipper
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
	latency := delay + s.node.network.drawLatency(s.node.index, s.peer.node.index)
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
	case n.network.isCut(s.peer.node.index, n.index) || n.isPoweredOff:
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
func (p *process) OpenStream(id protocol.StreamID, parent string, subscription protocol.Subscription) {
	p.tracef(p.id, "  open stream=%d parent=%s mode=%d epoch=%d after=%s", id, parent, subscription.Mode, subscription.Epoch, subscription.Log.Position())
	p.openedStreamCount++
	c := &connection{streamID: id, subscriber: subscription.Child, mode: subscription.Mode, epoch: subscription.Epoch}
	c.child = socket{node: p.node, process: p, peer: &c.parent, receive: c.child.receivePacket, reportClosed: func() {
		p.tracef(p.id, "  stream=%d closed by parent=%s", id, parent)
		p.replica.HandleStreamClosed(id)
	}}
	c.parent = socket{node: p.findNode(parent), peer: &c.child, receive: c.parent.receivePacket, reportClosed: func() {
		c.parent.process.replica.HandleFeedClosed(c.feedID)
	}}
	p.streams = append(p.streams, c)
	c.child.send(func() { c.parent.node.process.acceptConnection(c, subscription) })
}

func (p *process) acceptConnection(c *connection, subscription protocol.Subscription) {
	if !c.child.node.knowsPeer(p.id) || !p.authorizesFeed(c) {
		c.parent.close()
		return
	}
	p.lastFeedID++
	c.parent.process, c.feedID = p, p.lastFeedID
	p.feeds = append(p.feeds, c)
	p.replica.HandleSubscription(c.feedID, subscription)
}

func (p *process) findStream(id protocol.StreamID) int {
	return slices.IndexFunc(p.streams, func(c *connection) bool { return c.streamID == id })
}

func (p *process) findFeed(id protocol.FeedID) int {
	return slices.IndexFunc(p.feeds, func(c *connection) bool { return c.feedID == id })
}

// SendAck implements protocol.Effects.
func (p *process) SendAck(id protocol.StreamID, ack protocol.Ack) {
	c := p.streams[p.findStream(id)]
	c.child.send(func() {
		parent := c.parent.process
		if parent.replica.HandleAck(c.feedID, ack); c.cursor != nil && !c.parent.isClosed {
			p.checker.recordAck(parent, c.subscriber, ack.Synced)
		}
	})
}

// CloseStream implements protocol.Effects.
func (p *process) CloseStream(id protocol.StreamID) {
	index := p.findStream(id)
	p.streams[index].child.close()
	p.streams = slices.Delete(p.streams, index, index+1)
}

// StartFeed implements protocol.Effects.
func (p *process) StartFeed(id protocol.FeedID, mode protocol.Mode, after gtid.Position, _ bool) {
	c := p.feeds[p.findFeed(id)]
	// A real feed runs on its own goroutine, and may ship the published state at once.
	if state := p.feedState; mode == protocol.ModeTail && state.LeaderEpoch != c.epoch || after.Sequence > state.Last {
		p.failf("T8", "node=%s starts a feed with mode=%d epoch=%d after=%s, but has published leader_epoch=%d last=%d", p.id, mode, c.epoch, after, state.LeaderEpoch, state.Last)
	}
	cursor, err := peer.OpenFeedCursor(p.log, after)
	if err != nil {
		p.failFeed(c, err)
		return
	}
	if mode == protocol.ModeHeartbeat {
		p.statistics["chained_feed"]++
	}
	c.cursor, c.shipper = cursor, protocol.Shipper{Feed: id, Mode: mode, Cursor: cursor}
}

func (p *process) failFeed(c *connection, err error) {
	c.cursor = nil
	if reason, isRefusal := peer.FindRefusalReason(err); isRefusal {
		p.schedule(0, func() { p.replica.HandleFeedFailure(c.feedID, reason) })
	} else {
		p.schedule(0, c.parent.reportClosed)
	}
}

// SendRefusal implements protocol.Effects.
func (p *process) SendRefusal(id protocol.FeedID, refusal protocol.Refusal) {
	c := p.feeds[p.findFeed(id)]
	c.parent.send(func() {
		p.tracef(c.child.node.id, "  stream=%d refused by parent=%s: %+v", c.streamID, p.id, refusal)
		c.child.process.replica.HandleRefusal(c.streamID, refusal)
	})
}

// CloseFeed implements protocol.Effects.
func (p *process) CloseFeed(id protocol.FeedID) {
	index := p.findFeed(id)
	p.feeds[index].parent.close()
	p.feeds = slices.Delete(p.feeds, index, index+1)
}

// ship sends what the feed's Shipper has, as far as the window allows.
func (p *process) ship(c *connection) {
	for c.cursor != nil && len(c.child.inbox) < windowSize {
		shipment, isNeeded, err := c.shipper.Next(p.feedState, p.config.maxShipmentSize, p.now-c.shippedAt >= protocol.FeedHeartbeatInterval)
		if err != nil {
			p.failFeed(c, err)
		}
		if !isNeeded {
			return
		}
		p.sendShipment(c, shipment)
	}
}

func (p *process) sendShipment(c *connection, shipment protocol.Shipment) {
	c.shippedAt = p.now
	p.checker.checkShipment(p, c.shipper.Mode, shipment.Frames)
	c.parent.sendAfter(p.reserveLink(len(shipment.Frames)), func() { c.child.process.receiveShipment(c, shipment) })
}

// reserveLink returns how long the node takes to transmit frameCount more frames.
func (n *node) reserveLink(frameCount int) time.Duration {
	if n.now >= n.slowLinkUntil {
		return 0
	}
	n.linkIdleAt = min(max(n.linkIdleAt, n.now)+time.Duration(frameCount)*n.drawSkewedDuration(maxFrameDuration), n.slowLinkUntil)
	return n.linkIdleAt - n.now
}

func (p *process) receiveShipment(c *connection, shipment protocol.Shipment) {
	if count := len(shipment.Frames); count > 0 && p.trace != nil {
		p.tracef(p.id, "  from %s: stream=%d frames up to %s commit=%d", c.parent.node.id, c.streamID, shipment.Frames[count-1].Position(), shipment.Commit)
	}
	p.lowestParentCommit = min(p.lowestParentCommit, shipment.Commit)
	p.replica.HandleShipment(c.streamID, shipment)
}
