package protocol

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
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
	target, err := r.elector.StartSwitchover(r.getElectionView(), target)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrSwitchoverRefused, err)
	}
	r.advance()
	return target, nil
}

// IsCoordinating reports whether this node is running a failover or switchover.
func (r *Replica) IsCoordinating() bool { return r.elector.IsCoordinating() }

// ReportUnreachable tells the primary of epoch that a client cannot connect to it. isWriter is true if the client's account may write.
func (r *Replica) ReportUnreachable(epoch gtid.Epoch, isWriter bool) {
	if r.isActive() {
		r.applyElection(r.elector.ReportUnreachable(r.getElectionView(), epoch, isWriter))
	}
}
