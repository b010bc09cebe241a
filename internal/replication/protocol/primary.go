package protocol

import (
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/ackset"
	"example.com/cascade/internal/replication/incarnation"
)

// primaryState is what a primary adds to a leadership. A higher promise resets it.
type primaryState struct {
	// previous is the primary that this one replaced.
	previous     durability.Member
	isSwitchover bool
	// next is the change that awaits a sequence from the executor.
	next        *durability.Membership
	splitChange *splitChange
	// forkRefusal is the argument of the last ProposeFork, until RequestFork has returned it.
	forkRefusal error
	// ownershipChangedAt is the sequence of this primary's last fork or abort.
	ownershipChangedAt gtid.Sequence
	plan, publish      pacer
	ackSetCache        ackset.Cache
	regionLag          regionLagState
}

// becomePrimary appends the epoch's first frame, behind which requests may follow at once (F5).
func (r *Replica) becomePrimary() {
	previous, _ := r.membership.Current.FindMember(r.membership.Current.Primary)
	next := r.changeMembership(r.chooseFirstConfiguration())
	r.primary = primaryState{previous: previous, isSwitchover: r.elector.GetCampaign().TimeoutNow != nil}
	r.elector.StartLeading(r.clock.now)
	r.startEpoch(next)
	r.expectFollowers(next.Current)
	r.recordProgress()
	r.report(shard.EventEstablished, next.Epoch, "ack_set=%v", durability.ListIDs(next.Current.AckSet))
	r.announceToAll()
}

// advancePrimary advances the commit sequence and the confirmed round (A5).
func (r *Replica) advancePrimary() {
	l := r.leadership
	// An epoch may start with too few members, while the others catch up (A1).
	hasMinSize := len(r.membership.Current.AckSet) >= r.options.MinAckSetSize
	_, hasCriticalRegion := r.membership.Current.FindCriticalRegion() // Or with too few regions (A7).
	// Holders of an older epoch's frame do not commit it: a later leader could still discard it.
	if commit := durability.FindJointWatermark(r.membership, r.getSynced); !hasCriticalRegion && hasMinSize && commit >= l.epochStart {
		r.advanceCommit(commit)
		r.saveLocalWatermark()
		if !l.isEpochCommitted {
			r.startLeading()
			r.reportPromotion(r.primary.previous.ID, r.primary.isSwitchover)
			r.elector.ObserveEpochCommitted()
		}
	}
	if l.isEpochCommitted {
		l.confirmedRound = max(l.confirmedRound, durability.FindJointWatermark(r.membership, r.getRound))
		r.publishRecord()
	}
	if r.elector.IsTransferring() {
		r.applyElection(r.elector.AdvanceTransfer(r.getElectionView()))
	}
}

func (r *Replica) tickPrimary() {
	l, p := r.leadership, &r.primary
	if p.plan.tryAcquire(r.clock.now, ackSetReviewInterval) {
		p.next = r.planChange()
	}
	r.queryOtherRegions()
	if !l.isEpochCommitted {
		return
	}
	if l.marks.tryAcquire(r.clock.now, incarnation.WatermarkInterval) {
		r.recordProgress()
		r.effects.RaiseMarks(shard.StoredMarks{StoreID: r.state.StoreID, Marks: *r.incarnation.GetWatermarks()})
	}
}

// selectFollowers returns a predicate for this node, and the members whose follower is selected.
func (r *Replica) selectFollowers(isSelected func(*follower) bool) func(durability.Member) bool {
	return func(member durability.Member) bool {
		f := r.leadership.followers.find(member)
		return f != nil && isSelected(f) || r.getVoter().AnswersFor(member)
	}
}

func (r *Replica) canFinalize() bool {
	return len(r.membership.Previous) > 0 && r.commit >= r.membershipFrame.end
}

func (r *Replica) needsControlFrame() bool {
	return r.leadership != nil && !r.elector.IsTransferring() && (r.canFinalize() || r.primary.next != nil || r.primary.splitChange != nil && r.primary.splitChange.isAbort)
}

// appendNextMembership appends the frame that needsControlFrame asks for (A4, A6, H1).
func (r *Replica) appendNextMembership() {
	if change := r.primary.splitChange; change != nil && change.isAbort {
		r.appendSplitChange()
		return
	}
	next := r.membership.Finalize()
	if !r.canFinalize() {
		next = *r.primary.next
		r.report(shard.EventAckSetChanged, next.Epoch, "ack_set=%v rule=%s", durability.ListIDs(next.Current.AckSet), next.Current.Rule)
	}
	r.primary.next = nil
	r.recordProgress()
	r.appendMembership(next, r.split.ownership)
	r.leadership.announce = pacer{}
}

// publishRecord tells the store what the voters have committed. Nothing waits for it.
func (r *Replica) publishRecord() {
	epoch, current := r.leadership.epoch, r.membership.Current
	isOutdated := r.store.record.PrimaryEpoch < epoch || r.store.record.PrimaryEpoch == epoch && !r.store.record.Equal(current)
	if isOutdated && r.store.record.Origin != nil && r.isMembershipFinal() && r.primary.publish.tryAcquire(r.clock.now, StoreTimeout) {
		record := r.store.record
		record.Epoch, record.PrimaryEpoch, record.Configuration = epoch, epoch, current
		r.effects.SwapShard(record)
	}
}
