// Package protocol makes every replication decision of a node: commit, ack set
// changes, failover, rejoining and re-parenting. Comments cite the numbered
// rules of docs/protocol.md.
//
// A Replica is a deterministic state machine with no I/O, clock or goroutine.
// Its caller serializes the Handle methods, which record an input, and carries
// out the Effects that follow. Decisions are level-triggered: after any input,
// advance re-evaluates each pending activity against the current state, so the
// order, loss or repetition of inputs can delay a decision but not change its
// preconditions. Safety never depends on time.
package protocol

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/incarnation"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/tree"
)

// Options configures a Replica.
type Options struct {
	ID    string
	Shard int
	// Identity names the cluster and shard. It goes into epoch-start frames,
	// so that the chain hashes of different shards never agree.
	Identity string
	Log      Log
	Effects  Effects
	// GetApplied returns the last sequence that storage has applied.
	GetApplied func() gtid.Sequence
	// GetService is called at every tick.
	GetService func() election.Service
	// IsRebuildBlocked, unless nil, reports whether the node has no room for the snapshot that it needs.
	IsRebuildBlocked func() bool
	// ReadClock returns the time on a monotonic clock that also runs while the process is paused.
	ReadClock func() time.Duration
	// ShardClock, unless nil, is read for each vote and raised by each received one. No decision depends on it.
	ShardClock *shardclock.Clock
	// Location is part of each new incarnation.
	Location shard.Location
	// State is the durable state found at start.
	State shard.DurableState
	// HostMarks holds the argument of the last SaveHostMark, unless the machine has restarted since.
	HostMarks shard.Marks
	// OwnsIncarnation is true if State is that of an earlier Replica in this process, which has since installed a snapshot.
	OwnsIncarnation bool
	// FenceEvidence is that of the restart that has started this Replica, or nil.
	FenceEvidence *shard.FenceEvidence
	Random        *rand.Rand
	// SkipsSharedEpochs is false only in simulations, whose shards start at epoch 0 so that traces stay readable.
	SkipsSharedEpochs bool
	timeouts.Timeouts
	MinAckSetSize int
	// MaxRegionLag, unless 0, is the age from which another region must hold an acknowledged write for a primary to reply (R1).
	MaxRegionLag time.Duration
	// MaxTailBacklog is the number of transactions by which a returning
	// voter may be behind and still catch up from the primary.
	MaxTailBacklog gtid.Sequence
}

// Replica is the protocol state of one node of any role.
type Replica struct {
	options Options
	log     Log
	effects Effects

	clock clock
	store storeView

	// state takes effect at once for refusals. Nothing is promised to another
	// node until stateWriter has saved it.
	state       shard.DurableState
	stateWriter stateWriter
	// commit is the end of the log's prefix that is known to be committed.
	commit   gtid.Sequence
	logTasks logTasks
	// membership is the one in force in the log. Until the shard has an origin, it is the record's.
	membership      durability.Membership
	membershipFrame membershipFrame
	split           splitState

	leader     leader      // whom this node follows
	leadership *leadership // non-nil from the epoch's first frame until deposed
	primary    primaryState
	// regionProbe paces probeOtherRegions.
	regionProbe pacer

	// These own their decisions. They see the fields above only through views.
	incarnation  *incarnation.Tracker
	verification incarnation.VerificationState
	lineage      lineage.Guard
	elector      election.Elector
	upstream     *tree.Upstream
	downstreams  *tree.Downstreams
	// electionView is the result of getElectionView, kept here to spare an allocation.
	electionView election.View
}

// clock holds a Replica's times.
type clock struct {
	// now counts the time that the process has been seen running, so that a
	// pause of this node is not mistaken for the silence of another.
	now time.Duration
	// lastTick holds the two clocks at the last Tick.
	lastTick  tree.ClockReading
	startedAt tree.Instant
	// primaryHeardAt is the time of the last heartbeat of a primary.
	primaryHeardAt tree.Instant
	// syncAwaitedUntil is the value of now until which a primary in another region depends on this node's syncs.
	syncAwaitedUntil time.Duration
}

// storeView is what a Replica knows of the store.
type storeView struct {
	record shard.Record // the newest seen
	// earlyRecord is the last record that arrived before the process had an identity. The BootView may be older.
	earlyRecord  shard.Record
	plan         shard.Plan
	self         shard.Peer // this node's entry in plan
	bootstrapper bootstrapper
}

// stateWriter tracks Effects.SaveState.
type stateWriter struct {
	saved    shard.DurableState
	isSaving bool
}

// logTasks holds the running activities that compare, shorten or replace the log.
type logTasks struct {
	isRebuilding, isComparingLog bool
	truncation                   *truncation
	fork                         forkSearch
	copy                         *logCopy // non-nil while a candidate adopts the chosen log
}

// membershipFrame describes the log's last configuration frame, which is at or before end.
type membershipFrame struct {
	end     gtid.Sequence
	payload string
}

// New returns a Replica that has yet to boot (D1). The log must be synced and
// must contain everything that storage has applied. A Replica never starts as
// the primary, whatever the store says (C6).
func New(options Options) *Replica {
	r := &Replica{
		options:     options,
		log:         options.Log,
		effects:     options.Effects,
		state:       options.State,
		stateWriter: stateWriter{saved: options.State},
		commit:      options.GetApplied(),
	}
	r.incarnation = incarnation.New(incarnation.Options{
		ID: options.ID, Log: options.Log, Random: options.Random, LocalWatermarks: options.HostMarks, OwnsIncarnation: options.OwnsIncarnation,
		ResendInterval: resendInterval, StoreTimeout: StoreTimeout, Location: options.Location,
	})
	treeOptions := tree.Options{
		ID: options.ID, Log: options.Log, Transport: options.Effects, Random: options.Random, ReadClock: r.readClock,
		GetOriginEpoch: func() gtid.Epoch { return r.state.GetOriginEpoch() }, MayFeed: r.mayFeed,
		GetIdentity:      func() (durability.Member, []string) { return r.getMember(), r.state.Election.ListPredecessors() },
		IsRebuildBlocked: options.IsRebuildBlocked, MaxTailBacklog: options.MaxTailBacklog,
	}
	r.upstream, r.downstreams = tree.NewUpstream(treeOptions), tree.NewDownstreams(treeOptions)
	r.elector = r.newElector()
	r.clock.startedAt = r.readClock()
	r.clock.lastTick.Instant = r.clock.startedAt
	return r
}

// Tick reports that elapsed has passed, and the wall clock. Call it every
// TickInterval.
func (r *Replica) Tick(elapsed time.Duration, wallTime time.Time) {
	r.clock.now += min(elapsed, maxTickStep)
	r.clock.lastTick = tree.ClockReading{Instant: r.readClock(), WallTime: wallTime}
	if r.leadership != nil {
		r.tickLeadership()
	}
	if r.isActive() {
		r.tickElection(elapsed)
		r.probeOtherRegions()
	}
	r.advance()
}

// TickInterval returns how soon after the last Tick the replica needs the next.
func (r *Replica) TickInterval() time.Duration {
	interval := r.elector.GetTickInterval(r.getElectionView())
	if r.awaitsFirstPrimary() {
		return min(interval, forkTickInterval)
	}
	if r.getMaxRegionLag() > 0 {
		return min(interval, tree.HedgeDelay) // Replies may wait for this node to find another parent.
	}
	if r.upstream.IsHeartbeatOverdue(r.clock.now) {
		return min(interval, maxTickStep/2) // A late tick must count in full toward the parent's silence.
	}
	return interval
}

func (r *Replica) readClock() tree.Instant { return tree.ClockOrigin.Add(r.options.ReadClock()) }

func (r *Replica) getTimeSinceTick() time.Duration {
	return min(r.readClock().Subtract(r.clock.lastTick.Instant), maxTickStep)
}

// getExactTime returns what now would be after a Tick.
func (r *Replica) getExactTime() time.Duration { return r.clock.now + r.getTimeSinceTick() }

// HandlePlan replaces the plan.
func (r *Replica) HandlePlan(plan shard.Plan) {
	r.store.plan = plan
	r.state.FormatVersion = max(r.state.FormatVersion, plan.FormatVersion)
	r.store.self, _ = r.findPeer(r.options.ID)
	r.advance()
}

// HandleRecord takes a shard record from any read, watch or swap.
func (r *Replica) HandleRecord(record shard.Record) {
	r.advanceBoot() // A node that needs no BootView takes even its first input.
	if !r.incarnation.HasIdentity() {
		r.store.earlyRecord = record
	}
	r.observeRecord(record)
	r.advance()
}

// HandleMessage takes a control message from another node.
func (r *Replica) HandleMessage(from string, message Message) {
	// An errant node remains a mark store, since its marks are not in its log (D1, T4).
	if !r.incarnation.IsBooted() || r.state.Errant && message.MarkQuery == nil {
		return
	}
	r.incarnation.ConfirmAddress()
	if r.reconcileOrigin(from, message) {
		r.dispatch(from, message)
	}
	r.incarnation.RecordAddressEpoch(r.state.PromisedEpoch)
	r.advance()
}

// HandleStateSaved reports that the argument of the last SaveState is durable.
func (r *Replica) HandleStateSaved(state shard.DurableState) {
	r.stateWriter.saved, r.stateWriter.isSaving = state, false
	r.advance()
}

// HandleSynced reports that Log.Synced has advanced.
func (r *Replica) HandleSynced() { r.advance() }

func (r *Replica) advance() {
	r.advanceBoot()
	r.advanceAddressProbe()
	r.advanceBootstrap()
	if r.isActive() {
		r.advanceElection()
		r.advanceTruncation()
		r.advanceUpstream()
	}
	r.advanceRebuild()
	r.advanceDownstreams()
	r.advanceLineage()
	if r.state != r.stateWriter.saved && !r.stateWriter.isSaving {
		r.stateWriter.isSaving = true
		r.effects.SaveState(r.state)
	}
	r.publish()
	r.downstreams.StartAdmitted()
}

func (r *Replica) dispatch(from string, message Message) {
	switch c := r.elector.GetCampaign(); {
	case r.getOrigin() == nil:
		if message.Introduction != nil && message.Introduction.Member.ID == from {
			r.store.bootstrapper.record(*message.Introduction)
		}
	case message.Heartbeat != nil:
		r.handleHeartbeat(*message.Heartbeat)
	case message.Announcement != nil:
		r.handleAnnouncement(from, *message.Announcement)
	case message.LogQuery != nil:
		r.handleLogQuery(from, *message.LogQuery)
	case message.isPartOfElection() && r.incarnation.AwaitsWatermarks(from):
		r.sendWatermarkQuery(from) // Its marks may disprove this disk (D10). It repeats the message.
	case message.isPartOfElection() && len(r.ListInherited()) > 0 && r.isVoter() && !r.requestPeerCheck(from):
		// The sender repeats the message (G4).
	case message.PreVote != nil:
		r.handlePreVote(from, *message.PreVote)
	case message.VoteRequest != nil:
		r.applyElection(r.elector.HandleVoteRequest(r.getElectionView(), from, *message.VoteRequest))
	case message.Vote != nil:
		r.handleVote(from, *message.Vote)
	case message.LogReport != nil && r.isCampaigning(message.LogReport.Epoch):
		r.finishLogComparison(c, from, *message.LogReport)
	case message.TimeoutNow != nil:
		r.applyElection(r.elector.HandleTimeoutNow(r.getElectionView(), *message.TimeoutNow))
	case message.Unreachable != nil:
		r.elector.HandleUnreachable(r.getElectionView(), from, *message.Unreachable)
	case message.Ping != nil:
		r.applyElection(r.elector.HandlePing(r.getElectionView(), from, *message.Ping))
	case message.Pong != nil:
		r.elector.HandlePong(r.getExactTime(), from, *message.Pong)
	case message.SyncQuery != nil:
		r.handleSyncQuery(from, *message.SyncQuery)
	case message.SyncReport != nil:
		r.handleSyncReport(from, *message.SyncReport)
	case message.ForwardedReport != nil:
		r.handleForwardedReport(from, *message.ForwardedReport)
	case message.MarkQuery != nil:
		r.handleWatermarkQuery(from, *message.MarkQuery)
	case message.MarkReport != nil:
		r.handleWatermarkReport(from, *message.MarkReport)
	}
}

// send delivers a message to this node itself at once.
func (r *Replica) send(to string, message Message) {
	message.StoreID, message.Origin = r.state.StoreID, r.getOrigin()
	if to == r.options.ID {
		r.dispatch(to, message)
		return
	}
	r.effects.Send(to, message)
}

// sendToVoters sends message to every voter, this node included.
func (r *Replica) sendToVoters(message Message) {
	for _, id := range r.listVoters() {
		r.send(id, message)
	}
}

// observeRecord adopts record if it is newer, and from the known store (S3).
func (r *Replica) observeRecord(record shard.Record) {
	if !r.incarnation.HasIdentity() || record.StoreID != r.state.StoreID ||
		record.Revision <= r.store.record.Revision || record.Revision < r.state.StoreRevision {
		return
	}
	if record.Origin != nil && (r.isActive() || r.getOrigin() == nil) {
		r.adoptOrigin(*record.Origin)
	}
	if origin := r.getOrigin(); origin == nil {
		r.membership = record.GetMembership()
	} else if !origin.IsSame(record.Origin) {
		return
	}
	r.store.record, r.state.StoreRevision = record, record.Revision
	r.raisePromise(record.PrimaryEpoch)
	r.followLeader(record.Primary, record.PrimaryEpoch)
	r.primary.publish = pacer{}
}

// raisePromise stops everything that this node does on behalf of epochs below
// epoch (C2, C5, F2).
func (r *Replica) raisePromise(epoch gtid.Epoch) {
	if epoch <= r.state.PromisedEpoch {
		return
	}
	r.stepDown(fmt.Sprintf("promised epoch=%d", epoch))
	r.state.PromisedEpoch = epoch
	r.logTasks.copy, r.logTasks.fork = nil, forkSearch{}
	r.primary = primaryState{}
	r.elector.ObservePromise(r.getElectionView())
	if r.logTasks.truncation != nil && !r.logTasks.truncation.isRunning {
		r.logTasks.truncation = nil
	}
	r.upstream.CloseUncommittedStreams()
	r.downstreams.CloseUncommitted()
}

// advanceCommit is the only writer of commit.
func (r *Replica) advanceCommit(sequence gtid.Sequence) {
	if sequence <= r.commit {
		return
	}
	if last := r.log.Last().Sequence; sequence > last || r.logTasks.truncation != nil && sequence > r.logTasks.truncation.sequence {
		panic(fmt.Sprintf("commit=%d exceeds last_sequence=%d or truncation=%+v", sequence, last, r.logTasks.truncation))
	}
	r.commit = sequence
}

// isPromiseSaved reports whether the promised epoch would survive a crash.
func (r *Replica) isPromiseSaved() bool {
	return r.stateWriter.saved.PromisedEpoch == r.state.PromisedEpoch
}

// isActive reports whether the node takes part in replication.
func (r *Replica) isActive() bool {
	return r.incarnation.IsBooted() && r.getOrigin() != nil && !r.state.Errant
}

func (r *Replica) appendFrame(f frame.Frame) {
	if f.Epoch() > r.state.PromisedEpoch || r.logTasks.truncation != nil {
		panic(fmt.Sprintf("append frame=%s with promised_epoch=%d and truncation=%+v", f.Position(), r.state.PromisedEpoch, r.logTasks.truncation))
	}
	if err := r.log.Append(f); err != nil {
		panic(fmt.Sprintf("append frame=%s to log=%s: %v", f.Position(), r.log.Last(), err))
	}
	if f.Kind() == frame.KindConfiguration {
		r.loadMembership()
	}
}

func (r *Replica) report(kind shard.EventKind, epoch gtid.Epoch, format string, arguments ...any) {
	r.effects.Report(shard.Event{Time: r.clock.lastTick.WallTime, Kind: kind, Epoch: epoch, Detail: fmt.Sprintf(format, arguments...)})
}
