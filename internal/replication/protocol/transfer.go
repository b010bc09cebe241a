package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// leadershipTransfer is a primary's request that target take its role. While it
// exists, the primary holds new requests. If target does not run, the primary resumes.
type leadershipTransfer struct {
	target string
	// minTenure is that of TakeOver. It is 0 unless the primary is slow.
	minTenure time.Duration
	// drainedBy is when the primary stops waiting for the writes in flight.
	drainedBy time.Duration
	// isSwitchover is true if an operator awaits the result.
	isSwitchover bool
	resend       pacer
}

func (r *Replica) advanceTransfer() {
	t := r.primary.transfer
	if t == nil || r.now < t.drainedBy && !r.isDrained(t.target) {
		return
	}
	t.drainedBy = min(t.drainedBy, r.now)
	if r.now >= t.drainedBy+r.options.FailureTimeout+r.getRoundTripAllowance() {
		r.report(shard.EventAbandoned, r.leadership.epoch, "target=%s did not take over", t.target)
		r.primary.transfer = nil
	} else if t.resend.tryAcquire(r.now, requestInterval) {
		request := TakeOver{Epoch: r.leadership.epoch, HighestEpoch: r.elector.highestEpoch, MinTenure: t.minTenure}
		if t.target == r.options.ID && r.primary.isSwitchoverOpen {
			// The new epoch exceeds any in which the target can run on the old request.
			request.HighestEpoch = election.GetNextEpoch(max(request.HighestEpoch, request.Epoch), 0, 0)
		}
		r.primary.isSwitchoverOpen = r.primary.isSwitchoverOpen || t.isSwitchover
		r.send(t.target, Message{TakeOver: &request})
	}
}

// getRoundTripAllowance returns the time in which a request and its answer cross the shard's links.
func (r *Replica) getRoundTripAllowance() time.Duration {
	roundTrip, _ := r.primary.quorum.GetRoundTrip()
	return min(minRoundTripsPerTimeout*roundTrip, blockedTimeout)
}

func (r *Replica) handleTakeOver(request TakeOver) {
	if request.Epoch == r.state.PromisedEpoch && !r.needsSnapshot() {
		r.elector.highestEpoch = max(r.elector.highestEpoch, request.HighestEpoch)
		r.startCampaign(0, &request)
	}
}

// isDrained reports whether an election would leave no write in doubt and nothing
// for target to copy. Only a working primary has anything to drain.
func (r *Replica) isDrained(target string) bool {
	f, last := r.leadership.followers.findNode(target), r.log.Last().Sequence
	return r.leadership.requestsFailover || r.commit == last && (f == nil || f.synced == last)
}

// canBeReplaced reports whether the reachable members would win an election. One that
// does not follow counts by its pre-vote, if a Pong shows that its link works both ways.
func (r *Replica) canBeReplaced() bool {
	isFollowing := r.selectFollowers(r.isReachable)
	return r.membership.IsWonBy(func(member durability.Member) bool {
		return isFollowing(member) || r.elector.roundTrips.HasAnswered(member.ID, 0) && r.elector.preVotes.ListBallots().Includes(member)
	})
}
