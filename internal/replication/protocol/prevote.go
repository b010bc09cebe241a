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

func (r *Replica) observeHeartbeat(state FeedState) {
	if state.RequestsFailover {
		r.elector.detector.ObserveLoss()
		return
	}
	if state.LeaderEpoch != 0 {
		r.elector.timeout.Adopt(r.now, state.Timeout)
		if state.Stamp.Epoch == state.LeaderEpoch {
			r.elector.attemptCount, r.primaryHeardAt = 0, r.readClock()
		}
	}
	if state.IsBusy {
		r.busyUntil = r.now + busyDuration
	} else if state.LeaderEpoch != 0 {
		r.busyUntil = 0
	}
	r.elector.detector.ObserveHeartbeat(r.getSuspicionTimeout(state.IsBusy))
}

func (r *Replica) observeCandidate() {
	r.elector.detector.Postpone(r.backOff(max(r.elector.timeout.Get(r.now), candidateTimeout), election.MaxTimeout))
}

func (r *Replica) observeLeaderLost() { r.elector.detector.ObserveLoss() }

func (r *Replica) getSuspicionTimeout(isBusy bool) time.Duration {
	timeout := r.backOff(r.elector.timeout.Get(r.now), election.MaxTimeout)
	// A long link delays and loses packets too often for the short timeout.
	// A voter outside the ack set may move to another parent, and then gets only announcements.
	if !isBusy || r.isAcrossRegions() || !r.isMember(r.options.ID) {
		return max(timeout, r.options.FailureTimeout, 3*idleHeartbeatInterval)
	}
	return timeout
}

// isAcrossRegions reports whether this node is in another region than its
// leader or, as the leader, needs a member in another region.
func (r *Replica) isAcrossRegions() bool {
	isLocal := func(member durability.Member) bool { return member.Region == r.self.Region }
	if r.leadership != nil {
		return !r.membership.IsSatisfied(isLocal)
	}
	leader, found := r.membership.Current.FindMember(r.leader.id)
	return found && !isLocal(leader)
}

// backOff doubles timeout for each failed attempt, up to limit.
func (r *Replica) backOff(timeout, limit time.Duration) time.Duration {
	const maxDoublingCount = 8
	return max(timeout, min(timeout<<min(max(r.elector.attemptCount-1, 0), maxDoublingCount), limit))
}

func (r *Replica) isSuspecting() bool {
	switch {
	case r.elector.campaign != nil || r.truncation != nil:
		return false
	case r.leadership != nil:
		return r.leadership.requestsFailover && r.log.Synced() == r.log.Last().Sequence // It could vote.
	case !r.isVoter():
		// A former voter's promise may keep it from rejoining (F6) until the primary learns of it.
		// It may also be a member by a frame that it never received.
		return r.state.PromisedEpoch > r.leader.epoch && r.elector.detector.IsSuspecting(false) ||
			slices.ContainsFunc(r.elector.preVote.ballots, func(ballot election.Ballot) bool {
				return ballot.Log.History.Last().Compare(r.log.Last().GTID) > 0 && slices.ContainsFunc(ballot.Membership.ListMembers(), r.getVoter().AnswersFor)
			})
	}
	isCorroborated := slices.ContainsFunc(r.elector.preVote.ballots, func(ballot election.Ballot) bool {
		return ballot.Member.ID != r.options.ID && ballot.Epoch >= r.state.PromisedEpoch && r.isMember(ballot.Member.ID)
	})
	// A voter outside the ack set has no say in whether the primary is lost, but the next one may need it.
	return r.elector.detector.IsSuspecting(isCorroborated) || isCorroborated && !r.isMember(r.options.ID)
}

// advancePreVote tells the voters whether this node suspects the leader.
func (r *Replica) advancePreVote() {
	p := &r.elector.preVote
	p.expire(r.now)
	if isSuspecting := r.isSuspecting(); isSuspecting != p.isSuspecting {
		p.isSuspecting, p.isWinnable, p.resend = isSuspecting, false, pacer{}
		if !isSuspecting {
			r.sendToVoters(Message{Suspicion: &Suspicion{Ballot: election.Ballot{Voter: r.getVoter()}, IsRetracted: true}})
		}
	}
	if !p.isSuspecting {
		return
	}
	if p.resend.tryAcquire(r.now, resendInterval) {
		r.sendToVoters(Message{Suspicion: &Suspicion{Ballot: r.buildBallot()}})
	}
	r.considerCampaign()
}

// considerCampaign runs for election once the pre-votes would win, and better successors have had their turn.
func (r *Replica) considerCampaign() {
	p := &r.elector.preVote
	best, isWon := p.ballots.FindWinningLog()
	if !isWon || r.isFailoverPaused() {
		p.isWinnable = false
		return
	}
	if !p.isWinnable {
		p.isWinnable, p.winnableAt = true, r.now
		if r.elector.attemptCount > 0 {
			// Voters that know of different leaders may both rank first, and split every vote.
			p.winnableAt += time.Duration(r.options.Random.Int64N(int64(r.backOff(rankDelay, election.MaxTimeout/2))))
		}
	}
	if r.isRebuilding && best.Log.Position() == r.log.Last() && (r.now-p.winnableAt >= election.MaxTimeout || r.elector.attemptCount > len(p.ballots)) {
		r.effects.CancelRebuild() // No other voter can lead, so there may never be a donor (T6).
	}
	if delay, isEligible := r.getCampaignDelay(); isEligible && r.now >= p.winnableAt+delay {
		if r.leader.id != "" {
			r.report(shard.EventPrimaryLost, r.leader.epoch, "primary=%s suspected_by=%v", r.leader.id, durability.ListIDs(p.ballots.ListMembers()))
		}
		r.startCampaign(false)
	}
}

func (r *Replica) isFailoverPaused() bool {
	return r.plan.FailoverPaused && r.membership.Current.Primary != ""
}

// getCampaignDelay returns how long this voter leaves to better successors.
func (r *Replica) getCampaignDelay() (delay time.Duration, isEligible bool) {
	voters := r.listUsableVoters()
	order := r.orderSuccessors()
	step := rankDelay
	if r.membership.Current.Primary == "" {
		step = firstRankDelay
	}
	if len(order) > 0 && !slices.Contains(durability.ListIDs(voters), order[0]) {
		delay = step / 2 // Its pre-vote may be on the way.
	}
	order = slices.DeleteFunc(order, func(id string) bool { return !r.canLead(id, voters) })
	rank := slices.Index(r.elector.preVote.ballots.RankCandidates(order), r.options.ID)
	return delay + time.Duration(rank)*step, rank >= 0
}

// listUsableVoters returns the suspecting voters with which a successor could commit.
// While the primary still leads, a far-behind non-member would block a successor just as long (T5).
func (r *Replica) listUsableVoters() []durability.Member {
	isPrimaryLeading := slices.ContainsFunc(r.elector.preVote.ballots, func(ballot election.Ballot) bool {
		return ballot.Member.ID == r.leader.id && ballot.Epoch == r.leader.epoch && !ballot.IsRestarted
	})
	return r.elector.preVote.ballots.Filter(func(ballot election.Ballot) bool {
		isFarBehind := ballot.Penalty == election.PenaltyRebuilding || ballot.Log.Position().Sequence+r.options.MaxTailBacklog < r.commit
		return !isPrimaryLeading || !isFarBehind || slices.ContainsFunc(r.membership.ListMembers(), ballot.AnswersFor)
	}).ListMembers()
}

// orderSuccessors returns the voters in the order in which they should lead if all are equally fit.
func (r *Replica) orderSuccessors() []string {
	previous, _ := r.findPeer(r.leader.id)
	childCounts := map[string]int{}
	for _, peer := range r.plan.Peers {
		if peer.Role != shard.RoleVoter {
			childCounts[peer.Parent]++
		}
	}
	listDrawbacks := func(id string) []bool {
		peer, _ := r.findPeer(id)
		return []bool{
			!peer.Promotable || peer.Drained,
			id == previous.ID,
			!r.isMember(id),
			previous.ID == "" && id != r.plan.PreferredPrimary,
			previous.ID != "" && peer.Region != previous.Region,
			peer.Zone == previous.Zone, // It may have failed with the primary.
			childCounts[id] > 1,
			childCounts[id] > 0,
			id != r.plan.PreferredPrimary,
		}
	}
	ids := r.listVoters()
	slices.SortStableFunc(ids, func(a, b string) int { return slices.CompareFunc(listDrawbacks(a), listDrawbacks(b), compareBools) })
	return ids
}

func (r *Replica) describeFailover() string {
	ballots := r.elector.preVote.ballots
	switch c := r.elector.campaign; {
	case c != nil && len(c.comparison.Excluded) > 0:
		return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", c.comparison.Excluded)
	case c != nil:
		ballots = c.votes
	case !r.elector.preVote.isSuspecting || !r.isVoter() || !r.elector.detector.IsSuspecting(false):
		return ""
	case r.isFailoverPaused():
		return "the primary is lost and automatic failover is paused"
	}
	counted := slices.DeleteFunc(slices.Clone(r.membership.ListMembers()), func(member durability.Member) bool { return !ballots.Includes(member) })
	return fmt.Sprintf("the primary is lost; failover is missing ack set members %v%s", r.listMissingMembers(counted), r.describeInheritance())
}
