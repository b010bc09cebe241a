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
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// Log is the replication log as the protocol sees it. The caller syncs it in
// the background and calls HandleSynced afterwards.
type Log interface {
	// Append adds a frame to the log's memory.
	Append(frame.Frame) error
	Last() gtid.Position
	Synced() gtid.Sequence
	History() gtid.Set
	Base() gtid.Sequence
	// Contains is the only method that may read the disk. It is called only
	// to vet the log of a restarted voter during a failover.
	Contains(gtid.Position) (bool, error)
}

// Effects carries out a Replica's decisions. No method may block or call back
// into the Replica. A message or store request may be lost, delayed or repeated.
type Effects interface {
	// Send delivers a message to HandleMessage of another node.
	Send(to string, message Message)

	// SaveState makes state durable, then calls HandleStateSaved.
	SaveState(state shard.DurableState)
	// TruncateLog durably discards the frames after sequence, keeping them for
	// audit, then calls HandleTruncated.
	TruncateLog(sequence gtid.Sequence)
	// Rebuild replaces the node's data with a snapshot from one of donors,
	// and starts a new Replica. An errant node loses its mark and its incarnation.
	Rebuild(donors []string)
	// CancelRebuild starts a new Replica on the present data.
	CancelRebuild()

	// ReadBoot leads to HandleBootView.
	ReadBoot()
	// SwapBoot and SwapShard replace a record if its revision is still the
	// argument's, and pass the current one to HandleBootRecord or HandleRecord.
	SwapBoot(shard.BootRecord)
	SwapShard(shard.Record)
	// RaiseWatermarks merges watermarks into the stored ones, if record is still the current one.
	RaiseWatermarks(record shard.Record, watermarks shard.Watermarks)

	// OpenStream connects to parent, whose HandleSubscription receives the
	// subscription. The stream delivers, in order, to HandleShipment and
	// HandleRefusal, and at last to HandleStreamClosed.
	OpenStream(id StreamID, parent string, subscription Subscription)
	SendAck(StreamID, Ack)
	CloseStream(StreamID)

	// StartFeed starts shipping the log to a child, as a Shipper decides. If
	// the log does not contain after, it calls HandleFeedFailure instead.
	// An urgent feed bypasses the catch-up budget (T5).
	StartFeed(id FeedID, mode Mode, after gtid.Position, isUrgent bool)
	SendRefusal(FeedID, Refusal)
	// CloseFeed closes the child's stream, after any refusal sent before.
	CloseFeed(FeedID)

	// Publish reports the replica's state after each step.
	Publish(shard.Progress, FeedState)
	Report(shard.Event)
}

// Options configures a Replica.
type Options struct {
	ID string
	// Identity names the cluster and shard. It goes into epoch-start frames,
	// so that the chain hashes of different shards never agree.
	Identity string
	Log      Log
	Effects  Effects
	// GetApplied returns the last sequence that storage has applied.
	GetApplied func() gtid.Sequence
	// ReadClock returns the time on a monotonic clock that also runs while the process is paused.
	ReadClock func() time.Duration
	// State is the durable state found at start.
	State  shard.DurableState
	Random *rand.Rand
	// FailureTimeout is the silence after which a peer counts as lost.
	FailureTimeout time.Duration
	MinAckSetSize  int
	// MaxTailBacklog is the number of transactions by which a voter outside the
	// ack set may be behind and still catch up from the primary.
	MaxTailBacklog gtid.Sequence
}

// Replica is the protocol state of one node of any role.
type Replica struct {
	options Options
	log     Log
	effects Effects

	// now counts the time that the process has been seen running, so that a
	// pause of this node is not mistaken for the silence of another.
	now time.Duration
	// wallTime and tickClock are the two clocks at the last Tick.
	wallTime  time.Time
	tickClock Instant
	// primaryClockOffset is about how far the primary's wall clock is ahead of this node's.
	primaryClockOffset time.Duration

	// state takes effect at once for refusals. Nothing is promised to another
	// node until savedState has caught up with it.
	state, savedState shard.DurableState
	isSaving          bool
	boot              bootProgress

	record shard.Record // the newest seen
	plan   shard.Plan
	self   shard.Peer // this node's entry in plan

	// commit is the end of the log's prefix that is known to be committed.
	commit    gtid.Sequence
	stamp     Stamp
	freshness freshness
	// isVerified is true once the log has matched a published primary's
	// history since this process started.
	isVerified bool
	// hasFollowedPrimary is true once that primary was this node or its parent (F2).
	hasFollowedPrimary bool
	// isChosen is true once a failover has chosen this log, or the log has matched that one (F3).
	isChosen     bool
	isReadable   bool
	readableFrom gtid.Sequence
	isRebuilding bool
	truncation   *truncation

	leader     leader // whom this node follows
	detector   detector
	fence      pendingFence
	attempt    *attempt    // non-nil while coordinating a failover
	candidacy  *candidacy  // non-nil from nomination to publication
	leadership *leadership // non-nil from the epoch-start frame until deposed
	// nominatedEpoch is the last epoch for which a nomination was accepted.
	nominatedEpoch gtid.Epoch
	// penalizedUntil makes others preferred after a failed candidacy.
	penalizedUntil time.Duration

	upstream upstream
	feeds    []*feed
	// clockSamples is shared with feeds, and so replaced rather than modified.
	clockSamples []ClockSample
}

// New returns a Replica that has yet to boot (D1). The log must be synced and
// must contain everything that storage has applied. A Replica never starts as
// the primary, whatever the store says (C6).
func New(options Options) *Replica {
	r := &Replica{
		options:    options,
		log:        options.Log,
		effects:    options.Effects,
		state:      options.State,
		savedState: options.State,
		commit:     options.GetApplied(),
	}
	r.upstream = upstream{dialer: r, random: options.Random}
	return r
}

// Tick reports that elapsed has passed, and the wall clock. Call it every
// TickInterval.
func (r *Replica) Tick(elapsed time.Duration, wallTime time.Time) {
	r.now += min(elapsed, maxTickStep)
	r.wallTime, r.tickClock = wallTime, r.readClock()
	if r.leadership != nil {
		r.tickLeadership()
	}
	r.advance()
}

// TickInterval returns how often the replica needs Tick in its present role.
func (r *Replica) TickInterval() time.Duration {
	if r.isVoter() {
		return voterTickInterval
	}
	return maxTickStep
}

// HandlePlan replaces the plan.
func (r *Replica) HandlePlan(plan shard.Plan) {
	r.plan = plan
	r.state.FormatVersion = max(r.state.FormatVersion, plan.FormatVersion)
	r.self, _ = r.findPeer(r.options.ID)
	r.advance()
}

// HandleRecord takes a shard record from any read, watch or swap.
func (r *Replica) HandleRecord(record shard.Record) {
	r.observeRecord(record)
	r.advance()
}

// HandleMessage takes a control message from another node.
func (r *Replica) HandleMessage(from string, message Message) {
	if r.isActive() && message.StoreID == r.state.StoreID { // D1, S3, T4
		r.dispatch(from, message)
		r.advance()
	}
}

// HandleStateSaved reports that the argument of the last SaveState is durable.
func (r *Replica) HandleStateSaved(state shard.DurableState) {
	r.savedState, r.isSaving = state, false
	r.advance()
}

// HandleSynced reports that Log.Synced has advanced.
func (r *Replica) HandleSynced() { r.advance() }

func (r *Replica) advance() {
	r.advanceBoot()
	if r.isActive() {
		// In the order of a failover, so that one pass takes it as far as it can go.
		r.advanceLeadership()
		r.advancePreVote()
		r.advanceAttempt()
		r.advanceFence()
		r.advanceAttempt()
		r.advanceCandidacy()
		r.advanceTruncation()
		r.advanceUpstream()
	}
	r.advanceRebuild()
	r.advanceFeeds()
	if r.state != r.savedState && !r.isSaving {
		r.isSaving = true
		r.effects.SaveState(r.state)
	}
	r.publish()
}

func (r *Replica) dispatch(from string, message Message) {
	switch {
	case message.PreVote != nil && message.PreVote.Member.ID == from:
		r.handlePreVote(from, *message.PreVote)
	case message.Fence != nil:
		r.handleFence(from, *message.Fence)
	case message.FenceReply != nil && message.FenceReply.Member.ID == from:
		r.handleFenceReply(from, *message.FenceReply)
	case message.LogQuery != nil:
		r.handleLogQuery(from, *message.LogQuery)
	case message.LogReport != nil:
		r.handleLogReport(from, *message.LogReport)
	case message.Nomination != nil:
		r.handleNomination(*message.Nomination)
	case message.Announcement != nil:
		r.handleAnnouncement(from, *message.Announcement)
	}
}

// send delivers a message to this node itself at once.
func (r *Replica) send(to string, message Message) {
	message.StoreID = r.state.StoreID
	if to == r.options.ID {
		r.dispatch(to, message)
		return
	}
	r.effects.Send(to, message)
}

// observeRecord adopts record if it is newer, and from the known store (S3).
func (r *Replica) observeRecord(record shard.Record) {
	if r.boot.phase == bootReading || record.StoreID != r.state.StoreID || record.Revision <= r.record.Revision {
		return
	}
	if record.Epoch > r.record.Epoch {
		r.postponePreVote(r.scaleByFailedAttempts(record, r.options.FailureTimeout))
	}
	r.record = record
	r.state.StoreRevision = record.Revision
	r.raisePromise(record.PrimaryEpoch)
	r.followLeader(record.Primary, record.PrimaryEpoch)
	r.settleCandidacy()
	r.settleChange()
}

// raisePromise stops everything that this node does on behalf of epochs below
// epoch (C2, C5, F2).
func (r *Replica) raisePromise(epoch gtid.Epoch) {
	if epoch <= r.state.PromisedEpoch {
		return
	}
	r.stepDown(fmt.Sprintf("promised epoch=%d", epoch))
	r.state.PromisedEpoch = epoch
	r.candidacy = nil
	if r.truncation != nil && !r.truncation.isRunning {
		r.truncation = nil
	}
	r.upstream.closeStreams(func(s *stream) bool { return s.mode != ModeCommitted })
	r.closeUncommittedFeeds()
}

// isPromiseSaved reports whether the promised epoch would survive a crash.
func (r *Replica) isPromiseSaved() bool { return r.savedState.PromisedEpoch == r.state.PromisedEpoch }

// isActive reports whether the node takes part in replication.
func (r *Replica) isActive() bool { return r.boot.phase == bootDone && !r.state.Errant }

func (r *Replica) isVoter() bool { return r.self.Role == shard.RoleVoter || r.isInAckSet() }

func (r *Replica) isInAckSet() bool {
	return containsIncarnation(r.record.ListRevokers(), r.getMember())
}

func (r *Replica) findPeer(id string) (shard.Peer, bool) {
	index := slices.IndexFunc(r.plan.Peers, func(peer shard.Peer) bool { return peer.ID == id })
	if index < 0 {
		return shard.Peer{}, false
	}
	return r.plan.Peers[index], true
}

func (r *Replica) isPlannedVoter(id string) bool {
	peer, _ := r.findPeer(id)
	return peer.Role == shard.RoleVoter
}

// listVoters returns the planned voters and the published ack set, this node included.
func (r *Replica) listVoters() []string {
	var ids []string
	for _, peer := range r.plan.Peers {
		if peer.Role == shard.RoleVoter || slices.ContainsFunc(r.record.ListRevokers(), func(member durability.Member) bool { return member.ID == peer.ID }) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (r *Replica) getMember() durability.Member {
	return durability.Member{ID: r.options.ID, Incarnation: r.state.Incarnation, Zone: r.self.Zone, Region: r.self.Region}
}

func (r *Replica) getCheckpoint() gtid.Checkpoint {
	return gtid.Checkpoint{History: r.log.History(), Hash: r.log.Last().Hash}
}

func (r *Replica) appendFrame(f frame.Frame) {
	if err := r.log.Append(f); err != nil {
		panic(fmt.Sprintf("append frame=%s to log=%s: %v", f.Position(), r.log.Last(), err))
	}
}

func (r *Replica) generateID() string { return fmt.Sprintf("%016x", r.options.Random.Uint64()) }

func (r *Replica) report(kind shard.EventKind, epoch gtid.Epoch, format string, arguments ...any) {
	r.effects.Report(shard.Event{Time: r.wallTime, Kind: kind, Epoch: epoch, Detail: fmt.Sprintf(format, arguments...)})
}
