package protocol

import (
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// This file moves the primary role away from a node to which clients cannot connect (E14).

// unreachableTimeout is how long writers must keep reporting that, with no longer gap. It exceeds a client's dial timeout.
const unreachableTimeout = 3 * time.Second

// ReportUnreachable tells the primary of epoch that a client cannot connect to it. isWriter is true if the client's account may write.
func (r *Replica) ReportUnreachable(epoch gtid.Epoch, isWriter bool) {
	limiter := &r.elector.readerReport
	if isWriter {
		limiter = &r.elector.writerReport // Only these move a busy primary, so no other report may displace them.
	}
	if r.isActive() && r.leader.id != "" && epoch == r.leader.epoch && limiter.tryAcquire(r.now, resendInterval) {
		r.send(r.leader.id, Message{Unreachable: &Unreachable{Epoch: epoch, IsWriter: isWriter}})
	}
}

// handleUnreachable lets a primary that still serves other clients hand over only to the
// voter that carried the report, because the client is known to reach no other.
func (r *Replica) handleUnreachable(from string, report Unreachable) {
	p := &r.primary
	p.unreachableUntil = r.now + election.RecoveryDuration
	if !report.IsWriter || !r.isPrimary() {
		return
	}
	if r.now >= p.writerCutOffUntil {
		p.writerCutOffAt = r.now
	}
	p.writerCutOffUntil = r.now + unreachableTimeout
	peer, _ := r.findPeer(from)
	if r.now-p.writerCutOffAt < unreachableTimeout || r.plan.FailoverPaused || p.transfer != nil || peer.Region != r.self.Region ||
		r.checkSuccessor(from) != nil || r.leadership.followers.findNode(from).penalty > election.PenaltyUnhealthy || !r.canBeReplaced() {
		return
	}
	r.report(shard.EventSlowPrimary, r.leadership.epoch, "target=%s has a client that could not connect for duration=%s", from, r.now-p.writerCutOffAt)
	p.writerCutOffAt = r.now // The target may not run.
	p.transfer = &leadershipTransfer{target: from, drainedBy: r.now + drainTimeout}
}
