// Package executor runs requests on the primary, and withholds each reply until
// it is safe to send.
//
// Connections collect pipelined requests in a Group and prefetch their keys in
// parallel. One goroutine then executes the groups in order on an overlay of the
// writes that storage has not applied (C4). Consecutive groups form a batch, and
// a batch is one frame:
//
//	queue -> open batch -> sealed batches -> OnComplete
//
// Expensive groups take a detour through the deferredQueue, so that payments go
// first, and large requests do most of their work as a backgroundRequest, whose
// writes are replicated in parts (staging.go).
//
// A batch with writes completes when its frame commits. One without completes
// when all that it saw is committed and the epoch has been confirmed since (C5).
//
// A node that cannot execute holds its queue briefly, then reports it as
// NotExecuted. Only a write whose frame was proposed can end as Uncertain. What
// a client is told of either, and whether it is forwarded, is up to the group's owner.
package executor

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// Replicator is the node's replication, as the executor needs it. Each method
// returns shard.ErrNotPrimary if it certainly had no effect.
type Replicator interface {
	// Propose appends a frame of count transactions that starts at sequence
	// first. It copies payload.
	Propose(epoch gtid.Epoch, first gtid.Sequence, count int, payload []byte) error
	// ProposeChecksum appends a checksum frame at sequence first.
	ProposeChecksum(epoch gtid.Epoch, first gtid.Sequence) error
	// ProposeControlFrame appends the frame that Progress.NeedsControlFrame
	// announces, which takes the one sequence first.
	ProposeControlFrame(epoch gtid.Epoch, first gtid.Sequence) error
	// ProposeFork is the same for Progress.NeedsFork. With a refusal, the reason why the shard cannot split now, it has no effect.
	ProposeFork(epoch gtid.Epoch, first gtid.Sequence, refusal error) error
	// RequestConfirmation starts a round that confirms epoch (C5).
	RequestConfirmation(epoch gtid.Epoch) (round uint64, err error)
	// ReadPayloads returns the payloads of the log's transaction frames in (after, last].
	// It fails if the frames exceed maxSize bytes.
	ReadPayloads(after, last gtid.Sequence, maxSize int) ([][]byte, error)
}

// Engine is the part of storage.Engine that the serving path reads.
type Engine interface {
	storage.Reader
	View(read func(storage.Reader) error) error
	GetResident(keys [][]byte, visit func(index int, value []byte, found bool))
	ReadAhead(key []byte)
	Applied() gtid.Checkpoint
	AppliedSequence() gtid.Sequence
	Horizon() gtid.Sequence
	TimeHorizon() writeset.KeyTime
}

// Options configures an Executor.
type Options struct {
	Shard      int
	Engine     Engine
	Replicator Replicator
	// RequiresTimedKeys and PaymentRetention are those of command.Settings.
	RequiresTimedKeys bool
	PaymentRetention  time.Duration
	// ShardClock defaults to one that has heard no other voter, so that nothing expires.
	ShardClock *shardclock.Clock
	// BatchInterval is the least time between batches that are in flight together.
	// A longer one saves the voters processor time and adds up to half of itself to the
	// mean latency (journal/batch-pacing.md). It defaults to 3 ms.
	BatchInterval time.Duration
	// CheckSpace, if set, returns an error while the disk is too full for more data. It must be cheap.
	CheckSpace func() error
	// GetSlots, GetPublishedEpoch and MaxBacklogSize are those of command.Settings.
	GetPublishedEpoch channel.PublishedEpochs
	GetSlots          func() *hashslot.Map
	MaxBacklogSize    int
	// SizeDivisor, unless 0, divides the limits on a frame, on a request's reads, and on the calls of a channel. The simulator reaches them with it.
	SizeDivisor int
	// OnEntries, if set, takes the entries that a frame of epoch has added to the outbox, once it has
	// committed and before its groups complete. It may keep them, and must not block.
	OnEntries func(epoch gtid.Epoch, entries []channel.Queued)
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// limits bounds every wait and every queue of the executor. The queue of groups
// is bounded by the memory budget of the connections that submit them.
type limits struct {
	// holdTimeout is how long a request waits to be executed. It covers a
	// failover, and is also the queueing delay at which overload is shed.
	holdTimeout time.Duration
	// deferredTimeout replaces holdTimeout for a group in the deferredQueue.
	deferredTimeout time.Duration
	// commitTimeout is how long an executed request waits for its commit or confirmation. Together
	// with holdTimeout it is below the 5 s after which stock clients send the request again.
	commitTimeout time.Duration
	// resolveTimeout is how long a deposed primary waits to learn whether its last frames survived.
	resolveTimeout time.Duration
	// overlaySize bounds the overlay, and so the frames that storage has yet to apply.
	overlaySize int
	// uncommittedSize bounds the payload that is ahead of heartbeats on a link.
	uncommittedSize int
	// A batch is sealed after batchInterval, or when its payload reaches frameSize.
	batchInterval time.Duration
	frameSize     int
	// payloadSize is the size above which no replica accepts a frame.
	payloadSize int
	// missSize bounds the time for which one request that names a large value many times can occupy the executor's goroutine.
	missSize int
	// minStagedSize is the size from which writes are staged beside payments.
	minStagedSize int
}

var defaultLimits = limits{
	holdTimeout:     timeouts.Default.HoldTimeout,
	deferredTimeout: 10 * time.Second,
	commitTimeout:   timeouts.Default.CommitTimeout,
	resolveTimeout:  100 * time.Millisecond,
	overlaySize:     48 << 20,
	uncommittedSize: 8 << 20,
	frameSize:       512 << 10,
	payloadSize:     frame.MaxPayloadSize,
	missSize:        256 << 20,
	minStagedSize:   minStagedSize,
	batchInterval:   3 * time.Millisecond,
}

// timeoutCheckInterval is the resolution of the timeouts in limits.
const timeoutCheckInterval = 20 * time.Millisecond

// Executor executes the requests of one node. Its methods are safe for concurrent use.
type Executor struct {
	settings   command.Settings
	engine     Engine
	replicator Replicator
	shardClock *shardclock.Clock
	checkSpace func() error
	onEntries  func(gtid.Epoch, []channel.Queued)
	onRelease  func(isActive bool)
	limits     limits
	metrics    *metrics
	monitor    monitor

	// servingEpoch is the epoch that this node executes requests in, or 0. An earlier
	// primary may have acknowledged writes up to inheritedSequence.
	servingEpoch, inheritedSequence atomic.Uint64
	requestedHorizons               atomic.Pointer[horizonRequest]
	isLedgerClockRequested          atomic.Bool
	hasMonotonicHolds               atomic.Bool
	checksumRequests                chan chan<- checksumResult
	diskReadLimit                   *semaphore.Weighted
	// stepStartedAt is the time since createdAt at which the current step began, or 0 between steps.
	stepStartedAt atomic.Int64
	createdAt     time.Time
	// hungUpCount counts the streams between RecordHangUp and CloseStream.
	hungUpCount atomic.Int64
	deposition  atomic.Pointer[Deposition]
	// delaysLargeRequests is the result of HasLargeRequests.
	delaysLargeRequests atomic.Bool

	inboxMutex sync.Mutex
	inbox      []*Group
	isStopped  bool
	// isWoken says that a step will take inbox soon, and awaitsSeal that one will before it seals the open batch.
	isWoken, awaitsSeal bool
}

type checksumResult struct {
	id  gtid.GTID
	err error
}

// New returns an Executor. It executes nothing until Run is called.
func New(options Options) *Executor {
	if options.CheckSpace == nil {
		options.CheckSpace = func() error { return nil }
	}
	limits := defaultLimits
	limits.batchInterval = cmp.Or(options.BatchInterval, limits.batchInterval)
	divisor := max(options.SizeDivisor, 1)
	limits.frameSize, limits.payloadSize, limits.missSize = limits.frameSize/divisor, limits.payloadSize/divisor, limits.missSize/divisor
	return &Executor{
		settings: command.Settings{
			Shard: options.Shard, RequiresTimedKeys: options.RequiresTimedKeys, CheckSpace: options.CheckSpace, StepBudget: command.DefaultStepBudget / divisor,
			GetSlots: options.GetSlots, GetPublishedEpoch: options.GetPublishedEpoch, MaxBacklogSize: options.MaxBacklogSize, PaymentRetention: options.PaymentRetention,
			GetHistory: func() gtid.Set { return options.Engine.Applied().History },
		},
		engine:           options.Engine,
		createdAt:        time.Now(),
		replicator:       options.Replicator,
		shardClock:       cmp.Or(options.ShardClock, shardclock.New(time.Now, time.Time{})),
		checkSpace:       options.CheckSpace,
		onEntries:        options.OnEntries,
		onRelease:        func(bool) {},
		limits:           limits,
		metrics:          newMetrics(options.Registerer),
		monitor:          monitor{wake: wakeup.New(), applyRequested: wakeup.New(), primaryChanged: make(chan struct{}), roleChanged: make(chan struct{})},
		diskReadLimit:    semaphore.NewWeighted(maxDiskReadCount),
		checksumRequests: make(chan chan<- checksumResult, 1),
	}
}

// ObserveReleases makes the executor call onRelease before and after it completes committed batches, so
// that the work which they cause can start together. Call it before Run. onRelease must not block.
func (e *Executor) ObserveReleases(onRelease func(isActive bool)) { e.onRelease = onRelease }

// Run executes requests until ctx ends, and then returns nil, or until the
// Replicator fails. It completes every group before it returns. Call it once.
func (e *Executor) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { e.expireSessions(ctx) })
	stepper := e.NewStepper()
	err := e.runSteps(ctx, stepper)
	stepper.Stop() // Not deferred: during a panic its callbacks could deadlock, and the process would never end.
	return err
}

func (e *Executor) runSteps(ctx context.Context, stepper Stepper) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	// The timer is reset only to an earlier time, which spares most steps the call.
	var timerDeadline time.Time
	var yielder wakeup.Yielder
	for ctx.Err() == nil {
		e.stepStartedAt.Store(max(int64(time.Since(e.createdAt)), 1))
		hasMore, err := stepper.Step()
		e.stepStartedAt.Store(0)
		if err != nil {
			return err
		}
		if hasMore {
			yielder.YieldIfDue()
			continue
		}
		if deadline := stepper.GetDeadline(); !deadline.IsZero() && (timerDeadline.IsZero() || deadline.Before(timerDeadline)) {
			timerDeadline = deadline
			timer.Reset(deadline.Sub(stepper.pipeline.now))
		}
		select {
		case <-stepper.Woken():
		case <-timer.C:
			timerDeadline = time.Time{}
		case <-ctx.Done():
		}
	}
	return nil
}

// Submit queues a non-empty group. It never blocks, and OnComplete is always
// called, possibly before Submit returns.
func (e *Executor) Submit(group *Group) {
	group.burst, group.submittedAt = group.Stream.burst.Load(), time.Now()
	group.firstIndex = group.Stream.submittedCount
	group.Stream.submittedCount += int64(group.Len())
	// The rest of a refused pipeline takes no room in the queue, so that its client can soon try again.
	if group.FollowsRefusal() {
		group.completeUnexecuted(ReasonFollowsRefusal)
		return
	}
	e.inboxMutex.Lock()
	if e.isStopped {
		e.inboxMutex.Unlock()
		group.completeUnexecuted(ReasonNoPrimary)
		return
	}
	e.inbox = append(e.inbox, group)
	// Each channel's calls arrive by themselves, and waking the executor costs more than executing one.
	needsWakeUp := !e.isWoken && (!e.awaitsSeal || !group.isChannelCall())
	e.isWoken = e.isWoken || needsWakeUp
	e.inboxMutex.Unlock()
	if needsWakeUp {
		e.monitor.wake.Notify()
	}
}

// maxStepDuration exceeds the longest step that a request within the limits causes.
const maxStepDuration = 3 * maxExecutionTime

// CheckProgress returns an error while the executor's goroutine is blocked, as by a read of damaged
// storage. Replication does not notice that, since no frame then awaits its commit.
func (e *Executor) CheckProgress() error {
	startedAt := time.Duration(e.stepStartedAt.Load())
	if duration := time.Since(e.createdAt) - startedAt; startedAt != 0 && duration > maxStepDuration {
		return fmt.Errorf("the executor has been blocked for duration=%v", duration.Round(time.Second))
	}
	return nil
}

// IsServing reports whether the node is the primary and executes requests.
func (e *Executor) IsServing() bool { return e.servingEpoch.Load() != 0 }

// HasLargeRequests reports whether a large request holds keys, or waits for its turn.
func (e *Executor) HasLargeRequests() bool { return e.delaysLargeRequests.Load() }

// Deposition is one loss of the primary role.
type Deposition struct{ At time.Time }

// GetDeposition returns the latest one, or nil. The pointer identifies it.
func (e *Executor) GetDeposition() *Deposition { return e.deposition.Load() }

// HasServed reports whether IsServing has ever been true.
func (e *Executor) HasServed() bool { return e.inheritedSequence.Load() != 0 }

// ProposeChecksum appends a checksum frame, and returns its GTID once it has
// committed. The error wraps shard.ErrNotPrimary if this node cannot commit it.
func (e *Executor) ProposeChecksum(ctx context.Context) (gtid.GTID, error) {
	results := make(chan checksumResult, 1)
	for requests := e.checksumRequests; ; {
		select {
		case requests <- results:
			requests = nil
			e.monitor.wake.Notify()
		case result := <-results:
			return result.id, result.err
		case <-ctx.Done():
			return gtid.GTID{}, fmt.Errorf("propose checksum on shard=%d: %w", e.settings.Shard, ctx.Err())
		}
	}
}

var errChecksumRefused = fmt.Errorf("propose checksum: %w", shard.ErrNotPrimary)
