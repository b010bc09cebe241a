// Package delivery connects a node to the channels between shards. While the node is the primary it
// runs an outbox.Dispatcher, and on any voter it accepts the deliveries of other shards.
//
// A source keeps a stream to the admin port of its destination's primary, and while it has
// payments for that shard, to its other voters too. The winner of an election announces
// itself on its stream, so a failover waits for no handshake, timeout or store. It also delivers
// on that stream, so two primaries share one for both their channels.
//
// A burst of handshakes with all shards delays a primary's heartbeats, which causes the next election.
// Streams therefore outlast the epochs of both ends, and those in reserve are opened at a limited rate.
package delivery

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/slotload"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/outbox"
)

// Options configures a Service.
type Options struct {
	ClusterID string
	Shard     int
	Executor  *executor.Executor
	Clock     *shardclock.Clock
	// GetRoutes returns nil until the routes are known.
	GetRoutes func() *topology.Routes
	// Dial connects to an admin address, through a network.Socket.
	Dial   network.DialFunc
	Logger *slog.Logger
	// LoadMeter may be nil.
	LoadMeter *slotload.Meter
	// MemoryBudget is that of outbox.Options.
	MemoryBudget int
	// OnDelivery, if set, gets the number of entries of each delivery that arrives. It must not block.
	OnDelivery func(source, entryCount int)
}

// Service is safe for concurrent use.
type Service struct {
	options     Options
	ctx         context.Context
	createdAt   time.Time
	tasks       sync.WaitGroup
	dialLimiter *rate.Limiter
	failureLog  rate.Sometimes
	// hasUnconfirmed is true if WaitUntilConfirmed may have to wait.
	hasUnconfirmed atomic.Bool
	batcher        batcher
	// entriesEpoch belongs to the caller of HandleEntries, and is the last epoch for which that has found a term.
	entriesEpoch gtid.Epoch

	mutex sync.Mutex
	// term is nil unless the node leads, or has just done so.
	term *term
	// ledAt is when the node was last seen to lead the epoch of a term.
	ledAt time.Duration
	// leaderEpoch is the last one announced.
	leaderEpoch  gtid.Epoch
	destinations map[int]*destination
	// finished holds the OnDone of waiters and the submissions of calls, which run once the mutex is released.
	finished  []func()
	isStopped bool
}

// term is the dispatcher of one epoch, and implements outbox.Effects. Service.mutex guards it.
type term struct {
	service    *Service
	epoch      gtid.Epoch
	dispatcher *outbox.Dispatcher
	ctx        context.Context
	stop       context.CancelFunc
	// hasSurveyed is set once a call has committed. The dispatcher's first is its survey.
	hasSurveyed bool
	// awaitedAt is the uptime at which payments began to wait for primaries that answer, and do not confirm their channels.
	awaitedAt time.Duration
}

// New returns a Service that lasts until ctx ends. Call it before the executor runs.
func New(ctx context.Context, options Options) *Service {
	s := &Service{
		options: options, ctx: ctx, createdAt: time.Now(), destinations: map[int]*destination{},
		dialLimiter: rate.NewLimiter(dialRate, dialBurst), failureLog: rate.Sometimes{Interval: 10 * time.Second},
	}
	s.batcher.runCompletions = s.runCompletions
	options.Executor.ObserveReleases(s.batcher.setHeld)
	return s
}

// Run starts a dispatcher for each epoch that the node leads, and returns once all has stopped.
func (s *Service) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		progress := s.options.Executor.Progress()
		s.update(func() {
			s.announceEpoch(progress.LeaderEpoch)
			if s.getTerm(progress.LeaderEpoch); s.term == nil && s.getUptime()-s.ledAt >= idleTimeout {
				s.stopLinks()
			}
		})
		s.waitForRoleChange(ctx, progress.LeaderEpoch)
	}
	s.update(func() {
		s.isStopped = true
		s.endTerm()
		s.stopLinks()
	})
	s.tasks.Wait()
	return nil
}

// waitForRoleChange returns once the node no longer has leaderEpoch, or else after announceInterval.
func (s *Service) waitForRoleChange(ctx context.Context, leaderEpoch gtid.Epoch) {
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	s.options.Executor.WaitForRoleChange(ctx, leaderEpoch)
}

// update runs change under the mutex.
func (s *Service) update(change func()) {
	for _, onDone := range s.runLocked(change) {
		onDone()
	}
}

// runLocked frees the mutex in a panic too, which deferred calls and the HTTP server's recovery would otherwise turn into a deadlock.
func (s *Service) runLocked(change func()) (finished []func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	finished, s.finished = s.finished, nil
	return finished
}

func (s *Service) getUptime() time.Duration { return time.Since(s.createdAt) }

func (s *Service) getShardCount() int {
	if routes := s.options.GetRoutes(); routes != nil {
		return len(routes.Shards)
	}
	return 0
}

func (s *Service) getSlots() *hashslot.Map { return s.options.GetRoutes().Slots }

// getTerm returns the term of epoch, which it starts if that is new, or nil.
func (s *Service) getTerm(epoch gtid.Epoch) *term {
	if s.term != nil && s.term.epoch == epoch {
		return s.term
	}
	if epoch == 0 || s.isStopped || s.term != nil && s.term.epoch > epoch || s.getShardCount() <= 1 {
		return nil
	}
	s.endTerm()
	t := &term{service: s, epoch: epoch}
	t.ctx, t.stop = context.WithCancel(s.ctx)
	t.dispatcher = outbox.NewDispatcher(outbox.Options{
		Shard: s.options.Shard, Epoch: epoch, GetSlots: s.getSlots, Effects: t, MemoryBudget: s.options.MemoryBudget,
		GetPublishedEpoch: func(shard int) gtid.Epoch { return s.options.GetRoutes().GetPublishedEpoch(shard) },
	})
	s.term, s.ledAt = t, s.getUptime()
	for _, target := range s.destinations {
		if target.checkAt, target.expectedAt = 0, s.ledAt; len(target.links) == 0 {
			target.lostAt = s.ledAt
		}
	}
	s.tasks.Go(t.run)
	return t
}

func (s *Service) endTerm() {
	if s.term != nil {
		s.term.stop()
		s.term.dispatcher.Close()
		s.term = nil
		s.hasUnconfirmed.Store(false)
	}
}

func (t *term) run() {
	s, ticker := t.service, time.NewTicker(outbox.TickInterval)
	defer ticker.Stop()
	for {
		isLeading := s.options.Executor.Progress().LeaderEpoch == t.epoch
		t.update(func() {
			now := s.getUptime()
			if isLeading {
				s.ledAt = now
			} else if now-s.ledAt > timeouts.Default.CreditTimeout {
				s.endTerm() // It has outlasted the waiters of its epoch.
				return
			}
			t.dispatcher.Tick(now)
			t.maintainStreams(now)
		})
		select {
		case <-ticker.C:
		case <-t.ctx.Done():
			return
		}
	}
}

// update is Service.update, unless the term has ended.
func (t *term) update(change func()) {
	t.service.update(func() {
		if t.service.term == t {
			change()
		}
	})
}

// Execute implements outbox.Effects. Only a read, which may wait for the disk, takes a goroutine.
func (t *term) Execute(call *command.Call, done func(isCommitted bool)) {
	s := t.service
	submit := func() {
		s.options.Executor.SubmitCall(executor.NewOwnStream(), call, func(err error) {
			s.batcher.addCompletion(func() { t.completeCall(call, err, done) })
		})
	}
	if call.IsWrite() && len(call.Keys()) == 0 {
		s.finished = append(s.finished, submit)
	} else {
		s.tasks.Go(submit)
	}
}

func (s *Service) runCompletions(completions []func()) (finished []func()) {
	return s.runLocked(func() {
		for _, complete := range completions {
			complete()
		}
	})
}

func (t *term) completeCall(call *command.Call, err error, done func(isCommitted bool)) {
	s := t.service
	if s.term != t {
		return
	}
	if err != nil && t.ctx.Err() == nil && s.options.Executor.Progress().LeaderEpoch == t.epoch {
		s.finished = append(s.finished, func() {
			s.failureLog.Do(func() {
				s.options.Logger.Warn("a step of payments between shards has failed, and is repeated", "call", call.Name(), "error", err)
			})
		})
	}
	if done(err == nil); err == nil && !t.hasSurveyed {
		t.hasSurveyed = true
		t.reportOpenStreams()
	}
}

// HandleEntries is the executor's Options.OnEntries.
func (s *Service) HandleEntries(epoch gtid.Epoch, entries []channel.Queued) {
	if s.entriesEpoch != epoch { // Await follows, and needs the term.
		s.update(func() {
			if s.getTerm(epoch) != nil {
				s.entriesEpoch = epoch
			}
		})
	}
	s.batcher.addCompletion(func() {
		if t := s.getTerm(epoch); t != nil {
			t.dispatcher.HandleEntries(entries)
		}
	})
}

// Schedule runs job, which must not block, on another goroutine. That is after the dispatcher has got the
// entries that have committed so far, and before it learns of any later settlement, so job may call Await.
func (s *Service) Schedule(job func()) { s.batcher.addJob(job) }

// Await gives tickets the outcomes that are known within the credit timeout, and then calls onDone, which must not block.
func (s *Service) Await(tickets []command.Ticket, onDone func()) {
	finish := func() { s.finished = append(s.finished, onDone) }
	s.update(func() {
		if s.term == nil {
			finish()
		} else {
			s.term.dispatcher.Await(&outbox.Waiter{Tickets: tickets, Timeout: timeouts.Default.CreditTimeout, OnDone: finish})
		}
	})
}

// MayOpenSoon reports whether a payment to shard would be refused now, because its channel waits for
// a first receipt, and should wait for that. The wait holds up a connection that many clients may share, so it needs a sign that the
// destination has a primary, and the waits for several shards overlap.
func (s *Service) MayOpenSoon(shard int) (mayOpen bool) {
	if s.hasUnconfirmed.Load() {
		s.update(func() { mayOpen = s.term != nil && s.term.mayOpenSoon(shard) })
	}
	return mayOpen
}

func (t *term) mayOpenSoon(shard int) bool {
	const waitInterval = 30 * time.Second
	if !t.dispatcher.IsUnconfirmed(shard) {
		return false
	}
	target, now := t.service.getDestination(shard), t.service.getUptime()
	if isExpected := now-target.expectedAt < timeouts.Default.HoldTimeout; isExpected || target.primary == nil {
		return isExpected
	}
	if t.awaitedAt == 0 || now-t.awaitedAt > waitInterval {
		t.awaitedAt = now
	}
	return now-t.awaitedAt < timeouts.Default.HoldTimeout
}

// GetReport returns an empty report unless the node is the primary.
func (s *Service) GetReport() (report channel.Report) {
	epoch := s.options.Executor.Progress().LeaderEpoch
	s.update(func() {
		if s.term != nil && s.term.epoch == epoch {
			report = s.term.dispatcher.GetReport()
		}
	})
	for index := range report.Channels {
		if status := &report.Channels[index]; status.BacklogTimeMs != 0 {
			status.DelayMs = max(status.DelayMs, s.options.Clock.ReadHybrid().UnixMilli()-status.BacklogTimeMs)
		}
	}
	return report
}

// MeasureDisagreement returns the age of outbox.Dispatcher.GetAgreementTime.
func (s *Service) MeasureDisagreement(state channel.State) (age time.Duration, isKnown bool) {
	s.update(func() {
		var dispatcher *outbox.Dispatcher
		if s.term != nil {
			dispatcher = s.term.dispatcher
		}
		now := s.getUptime()
		agreedAt, hasAgreed := dispatcher.GetAgreementTime(state, now)
		age, isKnown = now-agreedAt, hasAgreed
	})
	return age, isKnown
}
