package delivery

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// Streams to a destination's other voters are needed for standbyPeriod after its last payment.
	standbyPeriod = time.Minute
	// A stream stays open for idleTimeout after it was last needed, because further elections tend to follow one.
	idleTimeout = time.Minute
	// Streams that are only kept in reserve are opened at dialRate a second, beyond dialBurst.
	dialBurst = 64
	dialRate  = 50
	// searchDelay is how long only the primary of the routes is asked while no payment waits.
	searchDelay = 200 * time.Millisecond
	// The delay before a stream is opened again doubles up to maxRedialDelay.
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 320 * time.Millisecond
	dialTimeout    = 5 * time.Second
	// routeCheckInterval is how soon the streams follow a change of the routes.
	routeCheckInterval = 100 * time.Millisecond
)

// destination holds the streams to one shard, which outlast a term. Service.mutex guards it.
type destination struct {
	id    channel.ID
	links []*link
	// streams has those of links that are open, and those that the shard's voters have dialed.
	streams []*stream
	// primary is a stream that has announced the highest epoch, or nil since lostAt.
	primary *stream
	// These are uptimes. Streams to all voters are kept before standbyUntil.
	lostAt, standbyUntil, checkAt time.Duration
	// routedPrimary is the last one in the routes. expectedAt is the uptime at which that changed, or the term began.
	routedPrimary string
	expectedAt    time.Duration
}

// link keeps a stream to one voter open.
type link struct {
	node topology.NodeSpec
	stop context.CancelFunc
	// neededAt is an uptime.
	neededAt time.Duration
}

func (s *Service) getDestination(shardID int) *destination {
	if s.destinations[shardID] == nil {
		s.destinations[shardID] = &destination{id: channel.ID{Source: s.options.Shard, Destination: shardID}, lostAt: s.getUptime(), expectedAt: s.getUptime()}
	}
	return s.destinations[shardID]
}

// stopLinks closes the streams that this node has dialed.
func (s *Service) stopLinks() {
	for _, target := range s.destinations {
		for _, l := range target.links {
			l.stop()
		}
		target.links, target.standbyUntil = nil, 0
	}
}

func (s *Service) announceEpoch(epoch gtid.Epoch) {
	s.leaderEpoch = epoch
	for _, target := range s.destinations {
		for _, opened := range target.streams {
			opened.announceEpoch(epoch)
		}
	}
}

// reportOpenStreams tells the dispatcher of the primaries that an earlier term has found.
func (t *term) reportOpenStreams() {
	for shardID, target := range t.service.destinations {
		if target.primary != nil {
			t.dispatcher.HandleReconnect(shardID)
		}
	}
}

// Send implements outbox.Effects.
func (t *term) Send(delivery channel.Delivery) {
	target := t.service.getDestination(delivery.Destination)
	if len(delivery.Entries) > 0 {
		now := t.service.getUptime()
		if now >= target.standbyUntil {
			target.checkAt = now
		}
		target.standbyUntil = now + standbyPeriod
	}
	if target.primary != nil {
		delivery.Time = t.service.options.Clock.ReadHybrid().UnixNano()
		target.primary.sendDelivery(&delivery)
	}
}

func (t *term) maintainStreams(now time.Duration) {
	hasUnconfirmed := false
	for shardID, route := range t.service.options.GetRoutes().Shards {
		if shardID == t.service.options.Shard {
			continue
		}
		hasUnconfirmed = hasUnconfirmed || t.dispatcher.IsUnconfirmed(shardID)
		target := t.service.getDestination(shardID)
		if route.Primary != target.routedPrimary && route.Primary != "" {
			target.routedPrimary, target.expectedAt = route.Primary, now
		}
		if now >= target.checkAt {
			target.checkAt = now + routeCheckInterval
			t.service.updateLinks(target, route, now)
		}
	}
	t.service.hasUnconfirmed.Store(hasUnconfirmed)
}

func (s *Service) updateLinks(target *destination, route topology.ShardRoute, now time.Duration) {
	isSearching := target.primary == nil && now-target.lostAt >= searchDelay
	needsAll := now < target.standbyUntil || isSearching
	isNeeded := func(node topology.NodeSpec) bool {
		return node.Role == shard.RoleVoter && (needsAll || node.ID == route.Primary || target.primary != nil && node.ID == target.primary.nodeID)
	}
	target.links = slices.DeleteFunc(target.links, func(l *link) bool {
		node, _ := route.FindNode(l.node.ID)
		if isNeeded(node) {
			l.neededAt = now
		}
		isObsolete := now-l.neededAt >= idleTimeout || node.Role != shard.RoleVoter || node.AdminAddress != l.node.AdminAddress
		if isObsolete {
			l.stop()
		}
		return isObsolete
	})
	// A new primary can use the streams that the other shards have kept to it, so its own are not urgent.
	lacksPrimary := target.primary == nil || target.primary.leaderEpoch < route.Epoch
	for _, node := range route.Nodes {
		if isNeeded(node) && !slices.ContainsFunc(target.links, func(l *link) bool { return l.node.ID == node.ID }) &&
			(node.ID == route.Primary && lacksPrimary || s.allowDial(isSearching)) {
			ctx, stop := context.WithCancel(s.ctx)
			added := &link{node: node, stop: stop, neededAt: now}
			target.links = append(target.links, added)
			s.tasks.Go(func() { s.runLink(ctx, target, added) })
		}
	}
}

// allowDial applies dialRate. Half of dialBurst is reserved for destinations without a known primary.
func (s *Service) allowDial(isSearching bool) bool {
	return (isSearching || s.dialLimiter.Tokens() > dialBurst/2) && s.dialLimiter.Allow()
}

// setLeaderEpoch records what opened has announced, and moves the deliveries to the newest primary.
func (s *Service) setLeaderEpoch(target *destination, opened *stream, epoch gtid.Epoch) {
	if opened.leaderEpoch == epoch {
		return
	}
	opened.leaderEpoch = epoch
	previous := target.primary
	if previous != nil && previous.leaderEpoch == 0 {
		target.primary = nil
	}
	for _, candidate := range target.streams {
		if candidate.leaderEpoch != 0 && (target.primary == nil || candidate.leaderEpoch > target.primary.leaderEpoch) {
			target.primary = candidate
		}
	}
	if target.primary == nil && previous != nil {
		target.lostAt = s.getUptime()
	} else if s.term != nil && (target.primary != previous || target.primary == opened) {
		s.term.dispatcher.HandleReconnect(target.id.Destination)
	}
}

// followStream takes a stream on which a delivery has arrived. Two primaries may have two streams.
// The higher shard uses the one that the lower has chosen, so that its deliveries and receipts share packets.
func (d *destination) followStream(opened *stream) {
	if d.id.Source > d.id.Destination && d.primary != nil && d.primary.leaderEpoch == opened.leaderEpoch {
		d.primary = opened
	}
}

func (s *Service) runLink(ctx context.Context, target *destination, l *link) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		startedAt := time.Now()
		err := s.runStream(ctx, target, l)
		s.update(func() {
			if s.term == nil { // Only a term follows the routes.
				l.stop()
				target.links = slices.DeleteFunc(target.links, func(other *link) bool { return other == l })
			}
		})
		if time.Since(startedAt) > maxRedialDelay {
			delay = minRedialDelay
		}
		if !wakeup.Sleep(ctx, delay) {
			return
		}
		s.options.Logger.Debug("no stream for deliveries", "destination_node", l.node.ID, "error", err)
	}
}

func (s *Service) runStream(ctx context.Context, target *destination, l *link) error {
	dialing, cancelDialing := context.WithTimeout(ctx, dialTimeout)
	defer cancelDialing()
	connection, err := s.options.Dial(dialing, l.node.AdminAddress)
	if err != nil {
		return err
	}
	socket := network.GetSocket(connection)
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	opened, err := s.upgradeConnection(connection, target.id, l.node)
	if err != nil {
		return err
	}
	return s.serveStream(ctx, target.id.Destination, opened)
}

// upgradeConnection turns a connection to node into a stream of the channel id.
func (s *Service) upgradeConnection(connection net.Conn, id channel.ID, node topology.NodeSpec) (*stream, error) {
	url := fmt.Sprintf("http://%s%s?source=%d&destination=%d&duplex=1", node.AdminAddress, Path, id.Source, id.Destination)
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}}
	_ = connection.SetDeadline(time.Now().Add(dialTimeout)) // The write fails too.
	input := bufio.NewReader(connection)
	response, err := network.WithClusterID(connectionTransport{connection, input}, s.options.ClusterID).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return nil, fmt.Errorf("status=%d: %s", response.StatusCode, text)
	}
	var server peerIdentity
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		server = newPeerIdentity(new(secure.ConnectionState()))
	}
	return s.newStream(connection, input, server, node.ID, response.Header.Get("Upgrade") == duplexProtocol), nil
}

// connectionTransport makes one request on an open connection.
type connectionTransport struct {
	connection net.Conn
	input      *bufio.Reader
}

// RoundTrip implements http.RoundTripper.
func (t connectionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Write(t.connection); err != nil {
		return nil, err
	}
	return http.ReadResponse(t.input, request)
}
