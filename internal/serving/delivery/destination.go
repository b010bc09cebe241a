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
	// Streams to voters that the routes do not show as primaries are opened at dialRate a second, beyond dialBurst.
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
	// primary is the link that has announced the highest epoch, or nil since lostAt.
	primary *link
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
	// queue and leaderEpoch are those of the present stream.
	queue       messageQueue
	leaderEpoch gtid.Epoch
}

func (s *Service) getDestination(shardID int) *destination {
	if s.destinations[shardID] == nil {
		s.destinations[shardID] = &destination{id: channel.ID{Source: s.options.Shard, Destination: shardID}, lostAt: s.getUptime(), expectedAt: s.getUptime()}
	}
	return s.destinations[shardID]
}

func (s *Service) closeStreams() {
	for _, target := range s.destinations {
		for _, l := range target.links {
			l.stop()
		}
	}
	clear(s.destinations)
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
		target.primary.queue.add(&delivery)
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
		return node.Role == shard.RoleVoter && (needsAll || node.ID == route.Primary || target.primary != nil && node.ID == target.primary.node.ID)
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
	for _, node := range route.Nodes {
		if isNeeded(node) && !slices.ContainsFunc(target.links, func(l *link) bool { return l.node.ID == node.ID }) &&
			(node.ID == route.Primary || s.allowDial(isSearching)) {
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

// setLeaderEpoch records what the stream of l has announced, and moves the deliveries to the newest primary.
func (s *Service) setLeaderEpoch(target *destination, l *link, queue messageQueue, epoch gtid.Epoch) {
	hasChanged := l.leaderEpoch != epoch
	l.queue, l.leaderEpoch = queue, epoch
	previous := target.primary
	target.primary = nil
	for _, candidate := range target.links {
		if candidate.leaderEpoch != 0 && (target.primary == nil || candidate.leaderEpoch > target.primary.leaderEpoch) {
			target.primary = candidate
		}
	}
	if target.primary == nil && previous != nil {
		target.lostAt = s.getUptime()
	} else if s.term != nil && (target.primary != previous || target.primary == l && hasChanged) {
		s.term.dispatcher.HandleReconnect(target.id.Destination)
	}
}

func (s *Service) runLink(ctx context.Context, target *destination, l *link) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		startedAt := time.Now()
		err := s.runStream(ctx, target, l)
		s.update(func() {
			if s.setLeaderEpoch(target, l, nil, 0); s.term == nil { // Only a term follows the routes.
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
	options := &s.options
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialing, cancelDialing := context.WithTimeout(ctx, dialTimeout)
	defer cancelDialing()
	connection, err := options.Dial(dialing, l.node.AdminAddress)
	if err != nil {
		return err
	}
	queue := make(messageQueue, maxQueuedCount)
	go writeMessages(ctx, connection, queue)
	reader := &messageReader{input: bufio.NewReader(connection)}
	server, err := s.upgradeConnection(connection, reader.input, target.id, l.node.AdminAddress)
	for err == nil {
		var received answer
		if err = connection.SetReadDeadline(time.Now().Add(silenceTimeout)); err == nil {
			err = reader.read(&received)
		}
		// A receipt causes refunds, so it needs the same proof as a delivery.
		if err == nil {
			err = server.checkVoter(options.GetRoutes(), target.id.Destination)
		}
		switch receipt := received.Receipt; {
		case err != nil:
		case receipt == nil:
			s.update(func() { s.setLeaderEpoch(target, l, queue, received.LeaderEpoch) })
		case receipt.ID == target.id:
			options.Clock.ObserveHybrid(time.Unix(0, receipt.Time))
			s.update(func() {
				if s.term != nil {
					s.term.dispatcher.HandleReceipt(*receipt)
				}
			})
		}
	}
	return err
}

// upgradeConnection turns connection into a stream of the channel id, and returns the identity of its other end.
func (s *Service) upgradeConnection(connection net.Conn, input *bufio.Reader, id channel.ID, address string) (peerIdentity, error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, fmt.Sprintf("http://%s%s?source=%d&destination=%d", address, Path, id.Source, id.Destination), nil)
	if err != nil {
		return peerIdentity{}, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}}
	_ = connection.SetDeadline(time.Now().Add(dialTimeout)) // The write fails too.
	response, err := network.WithClusterID(connectionTransport{connection, input}, s.options.ClusterID).RoundTrip(request)
	if err != nil {
		return peerIdentity{}, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return peerIdentity{}, fmt.Errorf("status=%d: %s", response.StatusCode, text)
	}
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		return newPeerIdentity(new(secure.ConnectionState())), nil
	}
	return peerIdentity{}, nil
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
