package election

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// transfer is a primary's request that target take its role. While it
// exists, the primary holds new requests. If target does not run, the primary resumes.
type transfer struct {
	target string
	// minLeaderDuration is that of TimeoutNow. It is 0 unless the primary is slow.
	minLeaderDuration time.Duration
	// drainedBy is when the primary stops waiting for the writes in flight.
	drainedBy time.Duration
	// isSwitchover is true if an operator awaits the result.
	isSwitchover bool
	resend       pacing.Pacer
}

// IsTransferring reports whether this primary holds new requests for a successor.
func (e *Elector) IsTransferring() bool { return e.leader.transfer != nil }

// IsCoordinating reports whether this node is running a failover or switchover.
func (e *Elector) IsCoordinating() bool {
	return e.IsTransferring() || e.leader.isSwitchoverOpen || e.campaign != nil
}

// StartSwitchover hands this primary's role to target, or to the best voter if
// target is empty, and returns the voter chosen. After an error nothing has changed.
func (e *Elector) StartSwitchover(v *View, target string) (string, error) {
	if e.IsCoordinating() {
		return "", fmt.Errorf("another switchover from epoch=%d is still running", v.PromisedEpoch)
	}
	leadership := v.GetLeadership()
	if target = cmp.Or(target, e.chooseSuccessor(v, leadership)); target == "" {
		return "", fmt.Errorf("no promotable voter is within max_lag=%s of the primary", leadership.MaxLag)
	}
	if err := checkSuccessor(v, leadership, target); err != nil {
		return "", fmt.Errorf("target=%s %w", target, err)
	}
	if !e.canBeReplaced(v, leadership) {
		return "", fmt.Errorf("an election is missing ack set members %v", ListMissingMembers(v.Membership, leadership.listMembers(v.Voter, isReachable)))
	}
	e.leader.transfer = &transfer{target: target, drainedBy: v.Now + e.timeouts.DrainTimeout, isSwitchover: true}
	return target, nil
}

// chooseSuccessor returns the best voter that could take over without delay, or "".
func (e *Elector) chooseSuccessor(v *View, leadership Leadership) string {
	successors := e.rankFollowers(v, leadership, func(f Follower) bool { return checkSuccessor(v, leadership, f.Member.ID) == nil })
	if len(successors) == 0 {
		return ""
	}
	return successors[0].ID
}

// ListMissingMembers returns the IDs of the members that are not present.
func ListMissingMembers(membership durability.Membership, present []durability.Member) []string {
	ids, known := durability.ListIDs(membership.ListMembers()), durability.ListIDs(present)
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return slices.Contains(known, id) })
}

func checkSuccessor(v *View, leadership Leadership, id string) error {
	switch f := leadership.findFollower(id); {
	case id == v.getID():
		return errors.New("is already the primary")
	case f == nil || !f.IsReachable:
		return errors.New("is not a voter that streams from the primary")
	case !v.CanLead(id, leadership.listMembers(v.Voter, isReachable)):
		return errors.New("is drained, is not promotable, or could not satisfy the rule")
	case !f.IsCaughtUp:
		return fmt.Errorf("lags by more than max_lag=%s: it has synced sequence=%d of %d", leadership.MaxLag, f.Synced, v.GetLast().Sequence)
	case f.Penalty == PenaltyApplyBacklog:
		return fmt.Errorf("has more than max_backlog=%d transactions left to apply", maxApplyBacklog)
	}
	return nil
}

// AdvanceTransfer asks the target to run once the writes in flight have committed. Call it while IsTransferring.
func (e *Elector) AdvanceTransfer(v *View) (actions Actions) {
	l, t := &e.leader, e.leader.transfer
	if v.Now < t.drainedBy && !e.isDrained(v, t.target) {
		return actions
	}
	t.drainedBy = min(t.drainedBy, v.Now)
	if roundTrip, _ := l.quorum.GetRoundTrip(); v.Now >= t.drainedBy+e.timeouts.FailureTimeout+e.timeouts.WithRoundTrip(roundTrip).LinkAllowance {
		actions.report(shard.EventAbandoned, v.PromisedEpoch, "target=%s did not take over", t.target)
		l.transfer = nil
	} else if t.resend.TryAcquire(v.Now, requestInterval) {
		request := TimeoutNow{Epoch: v.PromisedEpoch, HighestEpoch: e.highestEpoch, MinLeaderDuration: t.minLeaderDuration}
		if t.target == v.getID() && l.isSwitchoverOpen {
			// The new epoch exceeds any in which the switchover's target can run on its request.
			request.HighestEpoch = GetNextEpoch(max(request.HighestEpoch, request.Epoch), 0, 0)
		}
		l.isSwitchoverOpen = l.isSwitchoverOpen || t.isSwitchover
		actions.send(&request, t.target)
	}
	return actions
}

// isDrained reports whether an election would leave no write in doubt and nothing
// for target to copy. Only a working primary has anything to drain.
func (e *Elector) isDrained(v *View, target string) bool {
	f, last := v.GetLeadership().findFollower(target), v.GetLast().Sequence
	return e.leader.requestsFailover || v.Commit == last && (f == nil || f.Synced == last)
}

// HandleTimeoutNow starts a campaign, unless this node has promised another epoch than the primary's.
func (e *Elector) HandleTimeoutNow(v *View, request TimeoutNow) (actions Actions) {
	if request.Epoch == v.PromisedEpoch && !v.NeedsSnapshot {
		e.ObserveEpoch(request.HighestEpoch)
		actions.Promise = e.proposeCampaign(v, 0, &request)
	}
	return actions
}
