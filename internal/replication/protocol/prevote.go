package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

const (
	// rankDelay is how much longer each rank waits before it runs: two round trips and fsyncs.
	rankDelay = 10 * time.Millisecond
	// firstRankDelay replaces it while no client can be waiting, so that a new shard gets its preferred primary.
	firstRankDelay = 250 * time.Millisecond
	// candidateTimeout is the least silence after which voters give up on a candidate.
	candidateTimeout = 3 * requestInterval
)

// preVote collects the voters that suspect the leader (E9). Nobody raises a
// promise until they could win, so a voter with a bad link disturbs nothing.
type preVote struct {
	ballots    election.Tally
	receivedAt map[string]time.Duration
	// isSuspecting is true if this node's last Suspicion was not a retraction.
	isSuspecting bool
	resend       pacer
	// winnableAt is since when the ballots would win, if isWinnable.
	winnableAt time.Duration
	isWinnable bool
}

func (p *preVote) record(ballot election.Ballot, isRetracted bool, now time.Duration) {
	if isRetracted {
		p.ballots.Remove(ballot.Member.ID)
		return
	}
	if p.receivedAt == nil {
		p.receivedAt = map[string]time.Duration{}
	}
	p.ballots.Add(ballot)
	p.receivedAt[ballot.Member.ID] = now
}

func (p *preVote) expire(now time.Duration) {
	p.ballots = slices.DeleteFunc(p.ballots, func(ballot election.Ballot) bool { return now-p.receivedAt[ballot.Member.ID] > preVoteLifetime })
}

// hasMember reports whether the log of some pre-vote names an incarnation of node id.
func (p *preVote) hasMember(id string) bool {
	return slices.ContainsFunc(p.ballots, func(ballot election.Ballot) bool {
		return slices.Contains(durability.ListIDs(ballot.Membership.ListMembers()), id)
	})
}

func (p *preVote) clear() { p.ballots, p.isWinnable = nil, false }

func (e *elector) observeHeartbeat(state FeedState) {
	if state.RequestsFailover {
		e.detector.ObserveLoss()
		return
	}
	if state.LeaderEpoch != 0 {
		e.timeout.Adopt(e.now, state.Timeout)
		if state.Stamp.Epoch == state.LeaderEpoch {
			e.attemptCount, e.primaryHeardAt = 0, e.readClock()
		}
	}
	if state.IsBusy {
		e.busyUntil = e.now + busyDuration
	} else if state.LeaderEpoch != 0 {
		e.busyUntil = 0
	}
	e.detector.ObserveHeartbeat(e.getSuspicionTimeout(state.IsBusy))
}

func (e *elector) observeCandidate() {
	e.detector.Postpone(e.backOff(max(e.timeout.Get(e.now), candidateTimeout), election.MaxTimeout))
}

func (e *elector) observeLeaderLost() { e.detector.ObserveLoss() }

func (e *elector) getSuspicionTimeout(isBusy bool) time.Duration {
	timeout := e.backOff(e.timeout.Get(e.now), election.MaxTimeout)
	// A long link delays and loses packets too often for the short timeout.
	// A voter outside the ack set may move to another parent, and then gets only announcements.
	if !isBusy || e.isAcrossRegions() || !e.isMember(e.options.ID) {
		return max(timeout, e.options.FailureTimeout, 3*idleHeartbeatInterval)
	}
	return timeout
}

// isAcrossRegions reports whether this node is in another region than its
// leader or, as the leader, needs a member in another region.
func (e *elector) isAcrossRegions() bool {
	isLocal := func(member durability.Member) bool { return member.Region == e.self.Region }
	if e.leadership != nil {
		return !e.membership.IsSatisfied(isLocal)
	}
	leader, found := e.membership.Current.FindMember(e.leader.id)
	return found && !isLocal(leader)
}

// backOff doubles timeout for each failed attempt, up to limit.
func (e *elector) backOff(timeout, limit time.Duration) time.Duration {
	const maxDoublingCount = 8
	return max(timeout, min(timeout<<min(max(e.attemptCount-1, 0), maxDoublingCount), limit))
}

func (e *elector) isSuspecting() bool {
	switch {
	case e.campaign != nil || e.truncation != nil:
		return false
	case e.leadership != nil:
		return e.leadership.requestsFailover && e.log.Synced() == e.log.Last().Sequence // It could vote.
	case !e.isVoter():
		// A former voter's promise may keep it from rejoining (F6) until the primary learns of it.
		// It may also be a member by a frame that it never received.
		return e.state.PromisedEpoch > e.leader.epoch && e.detector.IsSuspecting(false) ||
			slices.ContainsFunc(e.preVote.ballots, func(ballot election.Ballot) bool {
				return ballot.Log.History.Last().Compare(e.log.Last().GTID) > 0 && slices.ContainsFunc(ballot.Membership.ListMembers(), e.getVoter().AnswersFor)
			})
	}
	isCorroborated := slices.ContainsFunc(e.preVote.ballots, func(ballot election.Ballot) bool {
		return ballot.Member.ID != e.options.ID && ballot.Epoch >= e.state.PromisedEpoch && e.isMember(ballot.Member.ID)
	})
	// A voter outside the ack set has no say in whether the primary is lost, but the next one may need it.
	return e.detector.IsSuspecting(isCorroborated) || isCorroborated && !e.isMember(e.options.ID)
}

// advancePreVote tells the voters whether this node suspects the leader.
func (e *elector) advancePreVote() {
	p := &e.preVote
	p.expire(e.now)
	if isSuspecting := e.isSuspecting(); isSuspecting != p.isSuspecting {
		p.isSuspecting, p.isWinnable, p.resend = isSuspecting, false, pacer{}
		if !isSuspecting {
			e.sendToVoters(Message{Suspicion: &Suspicion{Ballot: election.Ballot{Voter: e.getVoter()}, IsRetracted: true}})
		}
	}
	if !p.isSuspecting {
		return
	}
	if p.resend.isDue(e.now, resendInterval) {
		e.sendToVoters(Message{Suspicion: &Suspicion{Ballot: e.buildBallot()}})
	}
	e.considerCampaign()
}

// considerCampaign runs for election once the pre-votes would win, and better successors have had their turn.
func (e *elector) considerCampaign() {
	p := &e.preVote
	best, isWon := p.ballots.FindWinningLog()
	if !isWon || e.isFailoverPaused() {
		p.isWinnable = false
		return
	}
	if !p.isWinnable {
		p.isWinnable, p.winnableAt = true, e.now
		if e.attemptCount > 0 {
			// Voters that know of different leaders may both rank first, and split every vote.
			p.winnableAt += time.Duration(e.options.Random.Int64N(int64(e.backOff(rankDelay, election.MaxTimeout/2))))
		}
	}
	if e.isRebuilding && best.Log.Position() == e.log.Last() && (e.now-p.winnableAt >= election.MaxTimeout || e.attemptCount > len(p.ballots)) {
		e.effects.CancelRebuild() // No other voter can lead, so there may never be a donor (T6).
	}
	if delay, isEligible := e.getCampaignDelay(); isEligible && e.now >= p.winnableAt+delay {
		if e.leader.id != "" {
			e.report(shard.EventPrimaryLost, e.leader.epoch, "primary=%s suspected_by=%v", e.leader.id, durability.ListIDs(p.ballots.ListMembers()))
		}
		e.startCampaign(false)
	}
}

func (e *elector) isFailoverPaused() bool {
	return e.plan.FailoverPaused && e.membership.Current.Primary != ""
}

// getCampaignDelay returns how long this voter leaves to better successors.
func (e *elector) getCampaignDelay() (delay time.Duration, isEligible bool) {
	voters := e.listUsableVoters()
	order := e.orderSuccessors()
	step := rankDelay
	if e.membership.Current.Primary == "" {
		step = firstRankDelay
	}
	if len(order) > 0 && !slices.Contains(durability.ListIDs(voters), order[0]) {
		delay = step / 2 // Its pre-vote may be on the way.
	}
	order = slices.DeleteFunc(order, func(id string) bool { return !e.canLead(id, voters) })
	rank := slices.Index(e.preVote.ballots.RankCandidates(order), e.options.ID)
	return delay + time.Duration(rank)*step, rank >= 0
}

// listUsableVoters returns the suspecting voters with which a successor could commit.
// While the primary still leads, a far-behind non-member would block a successor just as long (T5).
func (e *elector) listUsableVoters() []durability.Member {
	isPrimaryLeading := slices.ContainsFunc(e.preVote.ballots, func(ballot election.Ballot) bool {
		return ballot.Member.ID == e.leader.id && ballot.Epoch == e.leader.epoch && !ballot.IsRestarted
	})
	return e.preVote.ballots.Filter(func(ballot election.Ballot) bool {
		isFarBehind := ballot.Penalty == election.PenaltyRebuilding || ballot.Log.Position().Sequence+e.options.MaxTailBacklog < e.commit
		return !isPrimaryLeading || !isFarBehind || slices.ContainsFunc(e.membership.ListMembers(), ballot.AnswersFor)
	}).ListMembers()
}

// orderSuccessors returns the voters in the order in which they should lead if all are equally fit.
func (e *elector) orderSuccessors() []string {
	previous, _ := e.findPeer(e.leader.id)
	childCounts := map[string]int{}
	for _, peer := range e.plan.Peers {
		if peer.Role != shard.RoleVoter {
			childCounts[peer.Parent]++
		}
	}
	listDrawbacks := func(id string) []bool {
		peer, _ := e.findPeer(id)
		return []bool{
			!peer.Promotable || peer.Drained,
			id == previous.ID,
			!e.isMember(id),
			previous.ID == "" && id != e.plan.PreferredPrimary,
			previous.ID != "" && peer.Region != previous.Region,
			peer.Zone == previous.Zone, // It may have failed with the primary.
			childCounts[id] > 1,
			childCounts[id] > 0,
			id != e.plan.PreferredPrimary,
		}
	}
	ids := e.listVoters()
	slices.SortStableFunc(ids, func(a, b string) int { return slices.CompareFunc(listDrawbacks(a), listDrawbacks(b), compareBools) })
	return ids
}

func (e *elector) describeFailover() string {
	ballots := e.preVote.ballots
	switch c := e.campaign; {
	case c != nil && len(c.comparison.Excluded) > 0:
		return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", c.comparison.Excluded)
	case c != nil:
		ballots = c.votes
	case !e.preVote.isSuspecting || !e.isVoter() || !e.detector.IsSuspecting(false):
		return ""
	case e.isFailoverPaused():
		return "the primary is lost and automatic failover is paused"
	}
	counted := slices.DeleteFunc(slices.Clone(e.membership.ListMembers()), func(member durability.Member) bool { return !ballots.Includes(member) })
	return fmt.Sprintf("the primary is lost; failover is missing ack set members %v%s", e.listMissingMembers(counted), e.witness.describeWait())
}
