package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

const (
	// planInterval paces the primary's review of its ack set.
	planInterval = 20 * time.Millisecond
	// minKeptMemberCount is the size below which a failed member stays if commits
	// do not need it. Of two members, one alone would decide each election.
	minKeptMemberCount = 3
)

// primaryState is what an elector adds to a leadership. A higher promise resets it.
type primaryState struct {
	// previous is the primary that this one replaced.
	previous     durability.Member
	isSwitchover bool
	// isPreviousBack is true once the process of previous has acknowledged.
	isPreviousBack bool
	// quorumHeardAt is the last tick at which enough followers had answered since the one before.
	quorumHeardAt time.Duration
	// higherPromiseRound is the first round begun after learning of a higher promise, or 0.
	higherPromiseRound uint64
	higherPromisePing  pacer
	// next is the change that awaits a sequence from the executor.
	next          *durability.Membership
	plan, publish pacer
	handover      *handover
	slowness      election.Slowness
	alarmReview   election.AlarmReview
}

// becomePrimary appends the epoch's first frame, behind which requests may follow at once (E8).
func (e *elector) becomePrimary() {
	previous, _ := e.membership.Current.FindMember(e.membership.Current.Primary)
	next := e.membership.Change(e.state.PromisedEpoch, e.chooseConfiguration(e.membership.Current))
	e.primary, e.campaign = primaryState{previous: previous, isSwitchover: e.campaign.isSwitchover}, nil
	e.startEpoch(frame.KindConfiguration, next.Encode(e.options.Identity))
	e.expectFollowers(next.Current)
	e.recordProgress()
	e.report(shard.EventEstablished, next.Epoch, "ack_set=%v", durability.ListIDs(next.Current.AckSet))
	e.announceToAll()
}

// advancePrimary advances the commit sequence and the confirmed round (E3).
func (e *elector) advancePrimary() {
	l := e.leadership
	// Holders of an older epoch's frame do not commit it: a later leader could still discard it.
	if commit := durability.FindJointWatermark(e.membership, e.getSynced); commit >= l.epochStart {
		e.advanceCommit(commit)
		if !l.isPublished {
			e.startLeading()
			e.reportPromotion(e.primary.previous.ID, e.primary.isSwitchover)
			e.attemptCount = 0
			e.detector.ObserveHeartbeat(e.getSuspicionTimeout(false))
		}
	}
	if l.isPublished {
		l.confirmedRound = max(l.confirmedRound, durability.FindJointWatermark(e.membership, e.getRound))
		e.publishRecord()
	}
	e.advanceHandover()
}

func (e *elector) tickPrimary() {
	l, p := e.leadership, &e.primary
	if p.plan.isDue(e.now, planInterval) {
		p.next = e.planChange()
	}
	if !l.isPublished {
		return
	}
	e.checkFollowersAnswer()
	e.checkFalseAlarm()
	e.checkHigherPromise()
	if l.marks.isDue(e.now, markInterval) {
		e.recordProgress()
		e.effects.RaiseMarks(shard.StoredMarks{StoreID: e.state.StoreID, Marks: *e.witness.marks})
	}
}

// checkFollowersAnswer requests a failover if the primary is heard but does not hear (E9).
func (e *elector) checkFollowersAnswer() {
	hasAnswered := e.selectFollowers(func(f *follower) bool { return f.heardAt >= e.primary.quorumHeardAt })
	if current := e.membership.Current; current.IsSatisfied(hasAnswered) || current.ListElectors().HasQuorum(hasAnswered) {
		e.primary.quorumHeardAt = e.now
		e.detector.ObserveHeartbeat(e.getSuspicionTimeout(e.isBusy()))
	} else if e.detector.IsSuspecting(true) {
		e.leadership.requestsFailover = true
		e.penalize(unhealthyDuration)
	}
}

// checkFalseAlarm raises the timeout if the replaced primary was only briefly silent (E9).
func (e *elector) checkFalseAlarm() {
	p := &e.primary
	f := e.leadership.followers.findNode(p.previous.ID)
	if p.isPreviousBack || f == nil || f.round == 0 || f.Member != p.previous {
		return
	}
	p.isPreviousBack = true
	if silence := e.readClock().subtract(e.primaryHeardAt); !p.isSwitchover && silence < election.MaxTimeout {
		e.timeout.RecordFalseAlarm(e.now, silence)
	}
}

// checkHigherPromise starts a new epoch for the sake of a node whose promise to a
// failed candidate keeps it from following. It first confirms that the candidate did fail.
func (e *elector) checkHigherPromise() {
	switch l, p := e.leadership, &e.primary; {
	case e.highestEpoch <= l.epoch || p.handover != nil:
	case p.higherPromiseRound == 0:
		p.higherPromiseRound = l.round + 1
	case l.confirmedRound < p.higherPromiseRound:
	case e.canBeReplaced():
		e.startSwitchover(e.options.ID)
	case p.higherPromisePing.isDue(e.now, 2*pingDuration):
		e.health.pingUntil = e.now + pingDuration
	}
}

// canBeReplaced reports whether the reachable members would win an election. One that
// does not follow counts by its pre-vote, if a Pong shows that its link works both ways.
func (e *elector) canBeReplaced() bool {
	isFollowing := e.selectFollowers(e.isReachable)
	return e.membership.IsWonBy(func(member durability.Member) bool {
		_, hasAnswered := e.health.estimates[member.ID]
		return isFollowing(member) || hasAnswered && e.preVote.ballots.Includes(member)
	})
}

// selectFollowers returns a predicate for this node, and the members whose follower is selected.
func (e *elector) selectFollowers(isSelected func(*follower) bool) func(durability.Member) bool {
	return func(member durability.Member) bool {
		f := e.leadership.followers.find(member)
		return f != nil && isSelected(f) || e.getVoter().AnswersFor(member)
	}
}

// planChange returns the change to the best configuration that the followers
// allow (A1), or nil. Its quorums must be caught up, since commits wait for them.
func (e *elector) planChange() *durability.Membership {
	members, isCaughtUp := e.selectMembers(), e.selectFollowers(e.isCaughtUp)
	preferred := e.newConfiguration(e.options.ID, members)
	for _, member := range e.membership.Current.AckSet {
		if len(preferred.AckSet) < minKeptMemberCount && e.getPlacement(member.ID) == placementDirect {
			if larger := e.newConfiguration(e.options.ID, append(slices.Clip(preferred.AckSet), member)); larger.IsSatisfied(isCaughtUp) {
				preferred = larger
			}
		}
	}
	if preferred.Equal(e.membership.Current) || !e.isViable(preferred) {
		return nil
	}
	if next := e.membership.Change(e.leadership.epoch, preferred); next.IsSatisfied(isCaughtUp) {
		return &next
	}
	return nil
}

func (e *elector) canFinalize() bool {
	return len(e.membership.Previous) > 0 && e.commit >= e.membershipEnd
}

func (e *elector) needsControlFrame() bool {
	return e.leadership != nil && e.primary.handover == nil && (e.canFinalize() || e.primary.next != nil)
}

// appendNextMembership appends the frame that needsControlFrame asks for (E2, E4).
func (e *elector) appendNextMembership() {
	next := e.membership.Finalize()
	if !e.canFinalize() {
		next = *e.primary.next
		e.report(shard.EventAckSetChanged, next.Epoch, "ack_set=%v rule=%s", durability.ListIDs(next.Current.AckSet), next.Current.Rule)
	}
	e.primary.next = nil
	e.recordProgress()
	e.appendControlFrame(frame.KindConfiguration, next.Encode(e.options.Identity))
	e.leadership.announce = pacer{}
	e.detector.Postpone(e.getSuspicionTimeout(e.isBusy())) // The next quorum may have to answer from another region.
}

// publishRecord tells the store what the voters have committed. Nothing waits for it.
func (e *elector) publishRecord() {
	epoch, current := e.leadership.epoch, e.membership.Current
	isOutdated := e.record.PrimaryEpoch < epoch || e.record.PrimaryEpoch == epoch && !e.record.Equal(current)
	if isOutdated && e.record.Origin != nil && e.isMembershipFinal() && e.primary.publish.isDue(e.now, StoreTimeout) {
		record := e.record
		record.Epoch, record.PrimaryEpoch, record.AttemptID, record.Configuration = epoch, epoch, "", current
		e.effects.SwapShard(record)
	}
}
