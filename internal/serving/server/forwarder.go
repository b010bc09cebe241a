package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/routing"
)

// One MOVED makes a client open a whole pool of connections to the new primary. A node that
// has lost that role therefore sends none for redirectDelay, then one in each redirectInterval,
// and forwards all other requests until forwardingPeriod has passed (journal/forwarding.md).
const (
	redirectDelay    = 2 * time.Second
	redirectInterval = 50 * time.Millisecond
	forwardingPeriod = time.Minute
	// forwardingIdleTime without a request means that all clients have left.
	forwardingIdleTime = 200 * time.Millisecond
)

// forwarder holds what the connections of a former primary share. It is safe for concurrent use.
type forwarder struct {
	// ctx is that of Server.Serve.
	ctx      context.Context
	options  *Options
	topology *topologyView
	metrics  *metrics

	mutex     sync.Mutex
	redirects *rate.Limiter
	// lastRequestAt is when a request last arrived or was answered. unansweredCount counts groups.
	lastRequestAt   time.Time
	unansweredCount int
	// lastTimeoutAt ends forwarding early: clients may reach a successor that this node cannot.
	lastTimeoutAt time.Time
	// shard is nil until the first stream is opened.
	shard   *routing.Shard
	streams map[streamKey]*routing.Stream
}

// streamKey separates payments and large requests from the others, because the primary answers a connection in order.
type streamKey struct {
	identity            routing.Identity
	hasPayment, isLarge bool
}

func newForwarder(server *Server) *forwarder {
	return &forwarder{
		options: &server.options, topology: server.topology, metrics: server.metrics,
		redirects: rate.NewLimiter(rate.Every(redirectInterval), 1), streams: make(map[streamKey]*routing.Stream),
	}
}

// tryRedirect reports whether the caller's connection is the next to get MOVED. The node must have been deposed.
func (f *forwarder) tryRedirect() bool {
	deposedAt := f.options.Executor.GetDeposition().At
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(deposedAt)
	return elapsed >= forwardingPeriod || f.lastTimeoutAt.After(deposedAt) ||
		elapsed >= redirectDelay && f.redirects.AllowN(now, 1)
}

// recordRequest takes every request of a stock client that this node cannot execute. A redirected client may not have moved yet.
func (f *forwarder) recordRequest() { f.addUnanswered(0) }

func (f *forwarder) addUnanswered(count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unansweredCount += count
	f.lastRequestAt = time.Now()
}

// getIdleDuration returns for how long no request has arrived or been unanswered.
func (f *forwarder) getIdleDuration() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unansweredCount > 0 {
		return 0
	}
	return time.Since(f.lastRequestAt)
}

func (f *forwarder) recordTimeout() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastTimeoutAt = time.Now()
}

// getStream returns a stream that authenticates as the client did, and so has its permissions.
// Only valid credentials make a key, which bounds the number of streams.
func (f *forwarder) getStream(key streamKey) *routing.Stream {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.streams[key] == nil {
		options := routing.StreamOptions{Identity: key.identity}
		if key.hasPayment {
			options.HasStandby, options.WriteInterval = true, routing.BatchingInterval
		}
		f.streams[key] = f.getShardLocked().OpenStream(f.ctx, options)
	}
	return f.streams[key]
}

func (f *forwarder) getShardLocked() *routing.Shard {
	if f.shard == nil {
		f.shard = routing.NewShard(&routing.Dialer{Dial: f.options.Dial}, f.options.Shard, func() *hashslot.Map { return f.options.Routes().Slots })
		voters := f.options.Voters.getContext()
		go f.followPrimary(voters, f.publishPrimary())
	}
	return f.shard
}

// publishPrimary names this node too, whose re-election may find forwarded requests unanswered.
func (f *forwarder) publishPrimary() gtid.Epoch {
	progress, routes := f.options.Executor.Progress(), f.options.Routes()
	var successors []string
	for _, node := range routes.Shards[f.options.Shard].Nodes {
		if node.Role == shard.RoleVoter && node.ID != f.options.NodeID {
			successors = append(successors, node.ClientAddress)
		}
	}
	f.shard.SetVoters(successors)
	f.shard.PublishPrimary(progress.PrimaryEpoch, f.topology.findShardMember(routes, progress.Primary).ClientAddress)
	return progress.PrimaryEpoch
}

// followPrimary publishes again after each change of the primary of epoch, or of the voters.
func (f *forwarder) followPrimary(voters context.Context, epoch gtid.Epoch) {
	for ; f.ctx.Err() == nil; epoch = f.publishPrimary() {
		ctx, cancel := context.WithCancel(f.ctx)
		stop := context.AfterFunc(voters, cancel)
		f.options.Executor.WaitForPrimary(ctx, epoch)
		stop()
		cancel()
		voters = f.options.Voters.getContext()
	}
}

// IsRedirecting reports whether clients of this former primary have yet to move to its successor.
func (s *Server) IsRedirecting() bool {
	s.forwarder.mutex.Lock()
	defer s.forwarder.mutex.Unlock()
	return time.Since(s.forwarder.lastRequestAt) < forwardingIdleTime
}

// WaitForRedirects blocks a former primary that is about to stop until its
// clients have moved to the new one, or ctx ends.
func (s *Server) WaitForRedirects(ctx context.Context) {
	if !s.executor.HasServed() {
		return
	}
	if progress := s.executor.Progress(); progress.PrimaryLost {
		election, cancel := context.WithTimeout(ctx, timeouts.Default.HoldTimeout)
		defer cancel()
		s.executor.WaitForPrimary(election, progress.PrimaryEpoch)
	}
	for remaining := forwardingIdleTime; remaining > 0 && wakeup.Sleep(ctx, remaining); {
		remaining = forwardingIdleTime - s.forwarder.getIdleDuration()
	}
}
