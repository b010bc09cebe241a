package simulator

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
)

var errLowSpace = errors.New("the disk is nearly full")

const (
	// maxWakeLatency is the longest that a signalled goroutine takes to run.
	maxWakeLatency = 300 * time.Microsecond
	// failurePrefix starts the reply that stands for an executor.Failure.
	failurePrefix = "-FAILURE "
)

// clusterShard is what a shard of a cluster has beyond its log.
type clusterShard struct {
	cluster    *cluster
	shardIndex int
	// creation is nil for a shard of the first slot map.
	creation *splitter
	// forkRefusedAt is when the shard's payments last forbade a fork.
	forkRefusedAt time.Duration
	// hasGapWarning is true once a recovery with --allow-unshared has warned that the other side of a split may keep more transactions.
	hasGapWarning bool
	// hasLostRepair is true once loseRepair has forced a failover of the shard.
	hasLostRepair bool
	// frames holds each frame that a primary has built, and databases the contents of storage after each.
	frames    map[gtid.Position]builtFrame
	databases map[gtid.Position]*database
	// Until lowSpaceUntil the primary refuses writes with spaceError.
	lowSpaceUntil time.Duration
	spaceError    error
}

type builtFrame struct {
	frame.Frame
	builtAt time.Duration
}

func newClusterShard(c *cluster, shardIndex int) *clusterShard {
	return &clusterShard{cluster: c, shardIndex: shardIndex, frames: map[gtid.Position]builtFrame{}, databases: map[gtid.Position]*database{{}: newDatabase()}}
}

// recordFrame takes a frame that p is about to append. It omits a forged one, which therefore has no writes.
func (p *process) recordFrame(f frame.Frame) {
	_, exists := p.clusterShard.frames[f.Position()]
	if p.recordLedgerClock(f, !exists); exists || p.checker.isForged[f.Position()] {
		return
	}
	p.clusterShard.frames[f.Position()] = builtFrame{f, p.now}
	previous := f.Previous()
	if isUnreadable := previous.Sequence == p.log.Base() || p.hasDamagedLog || p.checker.isForged[previous]; isUnreadable && previous.Epoch != 0 && previous.Epoch != f.Epoch() {
		c := p.clusterShard.cluster
		c.unorderedTimes = append(c.unorderedTimes, timeRange{f.Time(), p.findLatestFrameTime(previous)})
	}
}

// server runs the production executor of a process, as its goroutine would, and implements executor.Replicator.
type server struct {
	*process
	engine   engine
	executor *executor.Executor
	stepper  executor.Stepper
	budget   *memorybudget.Budget
	// term is nil unless the node leads, or has just done so.
	term *term

	isStepDue, isApplyDue bool
	// timerDeadline is when the timer that is set calls for a step, or 0.
	timerDeadline time.Duration
}

// startServer precedes the replica, whose first publication goes to the executor.
func (p *process) startServer() {
	p.shardClock = shardclock.New(p.getWallTime, p.savedSteadyTime)
	p.clusterShard.cluster.recordClockOffset(p.node)
	s := &server{process: p, budget: memorybudget.NewBudget(1 << 30)}
	s.engine = engine{p.findDatabase(p.storage.applied.Position()), p.storage.applied}
	s.executor = executor.New(executor.Options{
		Shard: p.clusterShard.shardIndex, Engine: &s.engine, Replicator: s, ShardClock: p.shardClock,
		RequiresTimedKeys: p.clusterShard.cluster.requiresTimedKeys, MaxBacklogSize: p.clusterShard.cluster.maxBacklogSize,
		GetSlots: s.getSlots, GetPublishedEpoch: s.getPublishedEpoch, OnEntries: s.handleEntries, CheckSpace: s.checkSpace,
		SizeDivisor: p.clusterShard.cluster.sizeDivisor,
	})
	p.server, s.stepper = s, s.executor.NewStepper()
	s.schedule(s.drawDuration(0, maxFirstExchangeDelay), func() { s.exchangeClocks(shardclock.MinExchangeInterval) })
}

func (s *server) checkSpace() error {
	if s.now < s.clusterShard.lowSpaceUntil {
		return s.clusterShard.spaceError
	}
	return nil
}

// wakeGoroutines follows each step of the process, and schedules the work that it has signalled.
func (s *server) wakeGoroutines() {
	s.clusterShard.cluster.recordClockOffset(s.node)
	if s.engine.AppliedSequence() != s.storage.getApplied() {
		synctest.Wait() // The executor prefetches a large value on another goroutine, which reads s.engine.
		s.engine = engine{s.findDatabase(s.storage.applied.Position()), s.storage.applied}
		s.executor.ObserveApplied()
	}
	s.getTerm(s.progress.LeaderEpoch)
	if takeSignal(s.stepper.Woken()) {
		s.scheduleStep()
	}
	if takeSignal(s.executor.ApplyRequested()) && !s.isApplyDue {
		s.isApplyDue = true
		s.schedule(s.drawDuration(0, maxWakeLatency), func() {
			if s.isApplyDue = false; s.now >= s.applyStalledUntil {
				s.applyCommitted()
			}
		})
	}
}

func takeSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (s *server) scheduleStep() {
	if !s.isStepDue {
		s.isStepDue = true
		s.schedule(s.drawDuration(0, maxWakeLatency), s.stepExecutor)
	}
}

func (s *server) stepExecutor() {
	s.isStepDue = false
	hasMore, err := s.stepper.Step()
	synctest.Wait() // A large request is computed on another goroutine.
	switch deadline := s.stepper.GetDeadline(); {
	case err != nil:
		s.stop(err)
	case hasMore:
		s.scheduleStep()
	case !deadline.IsZero() && (s.timerDeadline <= s.now || deadline.Sub(startTime) < s.timerDeadline):
		s.timerDeadline = deadline.Sub(startTime)
		s.schedule(s.timerDeadline-s.now, s.scheduleStep)
	}
}

// submitRequest executes the words of text on a connection of their own. It passes the reply, in the format of
// executortest.ReadReply, to handleReply.
func (s *server) submitRequest(text string, handleReply func(string)) {
	call, group := new(command.Call), &executor.Group{Stream: &executor.Stream{KnowsPeer: func(id string) bool { return id != s.id }}}
	for word := range strings.FieldsSeq(text) {
		call.AppendArgument([]byte(word))
	}
	var refusal resp.Writer
	if !new(command.Session).Prepare(call, &refusal) {
		handleReply(formatReply(refusal.Buffer))
		return
	}
	group.Memory.Account = s.budget.NewAccount()
	group.OnComplete = func() {
		if len(group.Failures) > 0 {
			handleReply(fmt.Sprintf("%soutcome=%d reason=%s", failurePrefix, group.Failures[0].Outcome, group.Failures[0].Reason))
		} else {
			s.awaitTickets(group, func() { handleReply(formatReply(group.Replies.Buffer)) })
		}
	}
	if _, err := s.executor.Add(group, call); err != nil || !s.executor.TryPrefetch(group) {
		panic(fmt.Sprintf("prefetch request=%q: error=%v", text, err))
	}
	s.executor.Submit(group)
}

func formatReply(encoded []byte) string {
	reply, err := executortest.ReadReply(bufio.NewReaderSize(bytes.NewReader(encoded), len(encoded)))
	if err != nil {
		panic(fmt.Sprintf("parse reply=%q: %v", encoded, err))
	}
	return reply
}

// sendProbe makes a write that is no payment, from which the checks of one shard learn whether it accepts any.
func (s *server) sendProbe() {
	if !s.hasSlots() {
		s.failf("H3", "node=%s leads a child that has no slots", s.id)
	}
	s.submitRequest("INCR "+s.clusterShard.cluster.findTag(s.clusterShard.shardIndex)+"probe", func(string) {})
}

// Propose implements executor.Replicator.
func (s *server) Propose(epoch gtid.Epoch, first gtid.Sequence, count int, payload []byte) error {
	err := s.proposeFrame(frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count}, first, payload)
	if err == nil {
		s.requests = append(s.requests, request{epoch: epoch, sentAt: s.now, position: s.log.Last()})
	}
	return err
}

// ProposeChecksum implements executor.Replicator.
func (s *server) ProposeChecksum(epoch gtid.Epoch, first gtid.Sequence) error {
	return s.proposeFrame(frame.Header{Kind: frame.KindChecksum, Epoch: epoch, Count: 1}, first, nil)
}

func (s *server) proposeFrame(header frame.Header, first gtid.Sequence, payload []byte) error {
	last := s.log.Last()
	if last.Sequence+1 != first || last.Epoch != header.Epoch {
		return shard.ErrNotPrimary
	}
	header.Time = s.shardClock.ReadHybrid()
	return s.replica.Propose(frame.Build(last, header, payload))
}

// ProposeFork implements executor.Replicator.
func (s *server) ProposeFork(epoch gtid.Epoch, first gtid.Sequence, refusal error) error {
	if refusal != nil {
		s.clusterShard.forkRefusedAt = s.now
	}
	return s.replica.ProposeFork(epoch, first, refusal)
}

// ProposeControlFrame implements executor.Replicator.
func (s *server) ProposeControlFrame(epoch gtid.Epoch, first gtid.Sequence) error {
	return s.replica.ProposeControlFrame(epoch, first)
}

// RequestConfirmation implements executor.Replicator.
func (s *server) RequestConfirmation(epoch gtid.Epoch) (uint64, error) {
	return s.replica.RequestConfirmation(epoch)
}

// ReadPayloads implements executor.Replicator.
func (s *server) ReadPayloads(after, last gtid.Sequence, _ int) (payloads [][]byte, err error) {
	position := s.checker.findAncestor(s.log.Last(), last)
	if position.Sequence != last || after < s.log.Base() {
		return nil, fmt.Errorf("the log lacks the frames after sequence=%d up to last=%d", after, last)
	}
	for ; position.Sequence > after; position = s.checker.previous[position] {
		if f := s.clusterShard.frames[position].Frame; f != nil && f.Kind() == frame.KindTransactions {
			payloads = append([][]byte{f.Payload()}, payloads...)
		}
	}
	return payloads, nil
}
