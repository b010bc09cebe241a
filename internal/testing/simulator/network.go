package simulator

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// retransmitInterval is how often TCP, or a watch, retries a link that is cut.
	retransmitInterval = 200 * time.Millisecond
	// maxMessageDelay outlasts several failovers.
	maxMessageDelay = 4 * time.Second
)

// network holds the state of the directed links between endpoints: the nodes,
// by index, and then the stores.
type network struct {
	*simulation
	// cutUntil is the time until which a link drops everything, by sender and receiver.
	cutUntil [][]time.Duration
	// These probabilities apply to each control message and store request.
	// delayProbability also stalls streams.
	lossProbability, duplicateProbability, delayProbability float64
	// addedLatency delays every packet.
	addedLatency time.Duration
	// interceptMessage, if not nil, drops the messages for which it returns true.
	interceptMessage func(from, to *node, message protocol.Message) bool
}

func newNetwork(s *simulation) network {
	cutUntil := make([][]time.Duration, len(s.nodes)+1+len(s.standbyStores))
	for index := range cutUntil {
		cutUntil[index] = make([]time.Duration, len(cutUntil))
	}
	return network{simulation: s, cutUntil: cutUntil}
}

func (n *network) getStoreIndex() int { return len(n.nodes) }

func (n *network) isCut(from, to int) bool { return n.now < n.cutUntil[from][to] }

func (n *network) isConnected(a, b int) bool { return !n.isCut(a, b) && !n.isCut(b, a) }

// cut drops what from sends to to for duration. The other direction is unaffected.
func (n *network) cut(from, to int, duration time.Duration) {
	n.cutUntil[from][to] = max(n.cutUntil[from][to], n.now+duration)
}

func (n *network) cutBothWays(a, b int, duration time.Duration) {
	n.cut(a, b, duration)
	n.cut(b, a, duration)
}

// heal ends every network fault.
func (n *network) heal() { *n = newNetwork(n.simulation) }

func (n *network) drawLatency(from, to int) time.Duration {
	if n.drawChance(n.delayProbability) {
		return n.drawSkewedDuration(maxMessageDelay)
	}
	latency := n.config.zoneLatency
	if n.getRegion(from) != n.getRegion(to) {
		latency = n.config.regionLatency
	}
	return n.addedLatency + n.drawDuration(latency/4, latency)
}

func (n *network) getRegion(index int) string {
	if index >= n.getStoreIndex() {
		return homeRegion
	}
	return n.nodes[index].region
}

// transmit calls deliver zero, one or two times, each after its own delay.
func (n *network) transmit(from, to int, deliver func()) {
	if n.isCut(from, to) || n.drawChance(n.lossProbability) {
		return
	}
	n.schedule(n.drawLatency(from, to), deliver)
	if n.drawChance(n.duplicateProbability) {
		n.schedule(n.drawSkewedDuration(maxMessageDelay), deliver)
	}
}

// Send implements protocol.Effects.
func (p *process) Send(to string, message protocol.Message) {
	receiver := p.findNode(to)
	if !p.knowsPeer(to) || p.network.interceptMessage != nil && p.network.interceptMessage(p.node, receiver, message) {
		return
	}
	// The message waits behind the frames on a slow link.
	queueDelay, expectedMarks := p.reserveLink(0), p.expectedMarks
	p.network.transmit(p.index, receiver.index, func() {
		p.simulation.schedule(queueDelay, func() { receiver.deliverMessage(p.id, message, expectedMarks...) })
	})
}

// SetHeartbeat sends one for each tick, which is the least that a node's transport sends.
func (p *process) SetHeartbeat(receivers []string, message protocol.Message, _ time.Duration) {
	for _, id := range receivers {
		p.Send(id, message)
	}
}

// HasUnreadMessage is false, since a running process handles each message as it arrives.
func (*process) HasUnreadMessage(string) bool { return false }

// deliverMessage passes message to the process that runs now, which need not
// be the one that ran when it was sent. expectedMarks are the sender's.
func (n *node) deliverMessage(from string, message protocol.Message, expectedMarks ...shard.Mark) {
	if p := n.getRunningProcess(); p != nil && p.authorizesPeer(from, !message.IsOpenToReplicas()) {
		p.step(func() {
			if n.trace != nil {
				n.tracef(n.id, "  from %s: %s", from, formatMessage(message))
			}
			if report := message.MarkReport; report != nil && p.lastBooted == p && report.Incarnation == p.incarnation {
				p.answeredMarks = slices.Concat(p.answeredMarks, report.Watermarks, expectedMarks)
			}
			p.replica.HandleMessage(from, message)
		})
	}
}

func formatMessage(m protocol.Message) string {
	switch {
	case m.LogQuery != nil:
		return fmt.Sprintf("LogQuery %+v", *m.LogQuery)
	case m.LogReport != nil:
		return fmt.Sprintf("LogReport %+v", *m.LogReport)
	case m.Announcement != nil:
		a := m.Announcement
		return fmt.Sprintf("Announcement epoch=%d gtid_set=%s needs_voters=%t requests_failover=%t", a.Epoch, a.History, a.NeedsVoters, a.RequestsFailover)
	case m.PreVote != nil:
		return fmt.Sprintf("PreVote %s is_retracted=%t", formatBallot(m.PreVote.Ballot), m.PreVote.IsRetracted)
	case m.Vote != nil:
		return "Vote " + formatBallot(m.Vote.Ballot)
	}
	m.Origin = nil
	for field, value := range reflect.ValueOf(m).Fields() {
		if value.Kind() == reflect.Pointer && !value.IsNil() {
			return fmt.Sprintf("%s %+v", field.Name, value.Elem())
		}
	}
	return "Origin"
}

func formatBallot(b election.Ballot) string {
	return fmt.Sprintf("epoch=%d incarnation=%.4s inherited=%.4s last=%s penalty=%d", b.Epoch, b.Member.Incarnation, b.Inherited, b.Log.History.Last(), b.Penalty)
}
