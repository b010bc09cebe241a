package protocol

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// ErrSwitchoverRefused reports a switchover that was not started. The primary
// has held no request.
var ErrSwitchoverRefused = errors.New("switchover refused")

// StartSwitchover hands the primary role to target, or to the best voter if
// target is empty, and returns the voter chosen.
//
// The primary holds new requests and lets those in flight commit, so that no
// write is left in doubt when target is elected. If target does not run, the primary
// cancels the switchover by an election of its own, which no late request of target can undo.
func (r *Replica) StartSwitchover(target string) (string, error) {
	if !r.isPrimary() {
		return "", fmt.Errorf("%w: node=%s is %w", ErrSwitchoverRefused, r.options.ID, shard.ErrNotPrimary)
	}
	if r.IsCoordinating() {
		return "", fmt.Errorf("%w: another switchover from epoch=%d is still running", ErrSwitchoverRefused, r.leadership.epoch)
	}
	isEligible := func(f *follower) bool { return r.checkSuccessor(f.Member.ID) == nil }
	if successors := r.rankFollowers(isEligible); target == "" && len(successors) > 0 {
		target = successors[0].ID
	}
	if target == "" {
		return "", fmt.Errorf("%w: no promotable voter is within max_lag=%s of the primary", ErrSwitchoverRefused, maxFollowerLag)
	}
	if err := r.checkSuccessor(target); err != nil {
		return "", fmt.Errorf("%w: target=%s %w", ErrSwitchoverRefused, target, err)
	}
	if !r.canBeReplaced() {
		return "", fmt.Errorf("%w: an election is missing ack set members %v", ErrSwitchoverRefused, r.listMissingMembers(r.selectConfiguration(r.isReachable).AckSet))
	}
	r.primary.transfer = &leadershipTransfer{target: target, drainedBy: r.now + drainTimeout, isSwitchover: true}
	r.advance()
	return target, nil
}

// IsCoordinating reports whether this node is running a failover or switchover.
func (r *Replica) IsCoordinating() bool {
	return r.primary.transfer != nil || r.primary.isSwitchoverOpen || r.elector.campaign != nil
}

func (r *Replica) checkSuccessor(id string) error {
	switch f := r.leadership.followers.findNode(id); {
	case id == r.options.ID:
		return errors.New("is already the primary")
	case f == nil || !r.isReachable(f):
		return errors.New("is not a voter that streams from the primary")
	case !r.canLead(id, r.selectConfiguration(r.isReachable).AckSet):
		return errors.New("is drained, is not promotable, or could not satisfy the rule")
	case !r.isCaughtUp(f):
		return fmt.Errorf("lags by more than max_lag=%s: it has synced sequence=%d of %d", maxFollowerLag, f.synced, r.log.Last().Sequence)
	case f.penalty == election.PenaltyApplyBacklog:
		return fmt.Errorf("has more than max_backlog=%d transactions left to apply", maxApplyBacklog)
	}
	return nil
}
