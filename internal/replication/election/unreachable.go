package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// This file moves the primary role away from a node to which clients cannot connect (F8).

// unreachableReports is what a primary has heard of such clients.
type unreachableReports struct {
	// unreachableUntil is when the last report expires.
	unreachableUntil time.Duration
	// Clients that may write have sent reports since writerUnreachableAt. One from writerUnreachableUntil on starts afresh.
	writerUnreachableAt, writerUnreachableUntil time.Duration
	// writerProxy is the voter that has carried one since the last tick, once they have lasted unreachableTimeout.
	writerProxy string
}

// ReportUnreachable tells the primary of epoch that a client cannot connect to it. isWriter is true if the client's account may write.
func (e *Elector) ReportUnreachable(v *View, epoch gtid.Epoch, isWriter bool) (actions Actions) {
	limiter := &e.readerReport
	if isWriter {
		limiter = &e.writerReport // Only these move a busy primary, so no other report may displace them.
	}
	if v.Leader != "" && epoch == v.LeaderEpoch && limiter.TryAcquire(v.Now, ResendInterval) {
		actions.send(&Unreachable{Epoch: epoch, IsWriter: isWriter}, v.Leader)
	}
	return actions
}

// HandleUnreachable takes a report that node from has carried.
func (e *Elector) HandleUnreachable(v *View, from string, report Unreachable) {
	if report.Epoch != v.PromisedEpoch {
		return
	}
	r := &e.leader.unreachableReports
	if r.unreachableUntil = v.Now + RecoveryDuration; !report.IsWriter || !v.IsLeading {
		return
	}
	if v.Now >= r.writerUnreachableUntil {
		r.writerUnreachableAt = v.Now
	}
	r.writerUnreachableUntil = v.Now + unreachableTimeout
	if v.Now-r.writerUnreachableAt >= unreachableTimeout && canServeWriter(v, v.GetLeadership(), from) {
		r.writerProxy = from
	}
}

// canServeWriter reports whether a primary that still serves other clients may hand over to
// the voter that carried a report. The client is known to reach no other.
func canServeWriter(v *View, leadership Leadership, id string) bool {
	return v.findPeer(id).Region == v.Self.Region && checkSuccessor(v, leadership, id) == nil && leadership.findFollower(id).Penalty <= PenaltyUnhealthy
}
