package tree

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/election"
)

// Admissions is what a review of the children requires of their parent.
type Admissions struct {
	// Voters have opened a new stream. The leader must forget what they have acknowledged (D2).
	Voters []durability.Member
	// RoundCount is the number of confirmation rounds that the leader must start (T4).
	RoundCount uint64
	// HasCopy is true if a candidate copies this log, which an election has therefore chosen (F3).
	HasCopy bool
}

// Review admits, defers or refuses each child. The caller must act on the result,
// publish its state, and then call StartAdmitted.
func (ds *Downstreams) Review(now time.Duration, view *DownstreamView) (admissions Admissions) {
	// Backwards, since a refusal removes its child.
	for index := len(ds.children) - 1; index >= 0; index-- {
		d := ds.children[index]
		if d.phase == phaseMismatched {
			admissions.markConflict(d, view)
		}
		switch {
		case d.Mode == ModeCommitted && !view.IsVerified && !view.IsErrant && !view.NeedsSnapshot && !hasVoter(view.Peers, d.Child.ID):
			// When a region starts, a refusal would send every reader across the long
			// link. A voter does not wait, since a failover may need its search to end.
			ds.deferChild(now, d)
		case d.Mode == ModeTail && view.IsCandidate && d.Epoch == view.PromisedEpoch:
			// The voter subscribed as it voted (F2).
		case d.Mode == ModeCommitted && view.NeedsSnapshot:
			reason := RefusalRebuilding
			if ds.options.IsRebuildBlocked != nil && ds.options.IsRebuildBlocked() {
				reason = RefusalUnavailable // The child must not wait for this snapshot.
			}
			ds.refuse(d, Refusal{Reason: reason})
		case !view.canServe(d) || d.phase == phaseWaiting && !ds.options.MayFeed(d.Subscription):
			ds.refuse(d, Refusal{Reason: RefusalUnavailable})
		default:
			if d.phase == phaseWaiting {
				ds.compareLogs(now, d, view, &admissions)
			}
			if d.phase == phaseConflicting {
				ds.reportConflict(d, view)
			}
		}
	}
	return admissions
}

func (v *DownstreamView) canServe(d *downstream) bool {
	if !v.IsActive {
		return false
	}
	switch d.Mode {
	case ModeCommitted:
		return v.IsVerified // An unverified log may be errant (T4).
	case ModeTail:
		return d.Epoch == v.PromisedEpoch && v.Leadership != nil
	case ModeCopy:
		return d.Epoch == v.PromisedEpoch && !v.IsTruncating
	case ModeChained:
		return d.Epoch == v.PromisedEpoch && v.IsFollowingLeader
	default:
		return false
	}
}

// compareLogs admits the child if this log contains the child's (T3).
func (ds *Downstreams) compareLogs(now time.Duration, d *downstream, view *DownstreamView, admissions *Admissions) {
	log := ds.options.Log
	child, limit := d.Log.Position(), log.Last().Sequence
	if d.Mode == ModeCommitted {
		limit = view.Commit
	}
	admissions.HasCopy = admissions.HasCopy || d.Mode == ModeCopy
	// A leader's log ends the history. Any other node knows only its prefix.
	compared := child.Sequence
	if view.Leadership == nil {
		compared = min(compared, limit)
	}
	switch {
	case log.History().MaxCommonPrefix(d.Log.History) < compared: // StartDownstream compares the hashes.
		admissions.markConflict(d, view)
	case child.Sequence > limit:
		ds.deferChild(now, d)
	case child.Sequence < log.Base():
		ds.refuse(d, Refusal{Reason: RefusalPurged})
	case ds.shouldRedirect(d, view):
		ds.refuse(d, Refusal{Reason: RefusalFarBehind, SlowParents: view.Leadership.ListSlowParents()})
	case d.Mode == ModeTail:
		d.phase, d.isUrgent = phaseAdmitted, !view.Leadership.IsEpochCommitted || view.Leadership.mayCount(d)
		admissions.Voters = append(admissions.Voters, d.Child)
	default:
		d.phase, d.isUrgent = phaseAdmitted, d.Mode == ModeCopy
	}
}

// deferChild keeps the child waiting.
func (ds *Downstreams) deferChild(now time.Duration, d *downstream) {
	if d.notice.TryAcquire(now, HeartbeatInterval) {
		ds.options.Transport.SendRefusal(d.id, Refusal{Reason: RefusalBehind})
	}
}

// shouldRedirect reports whether a returning voter should catch up from another
// node, because that transfer would delay the frames that commits wait for
// (T5). A voter that reaches no other node gets committed frames from this one.
func (ds *Downstreams) shouldRedirect(d *downstream, view *DownstreamView) bool {
	l := view.Leadership
	if d.Mode != ModeTail || !l.IsEpochCommitted || l.IsBlocked {
		return false
	}
	isReturning := !l.IsRecentFollower(d.Child.ID) || !l.mayCount(d)
	return isReturning && d.Log.Position().Sequence+ds.options.MaxTailBacklog < view.Commit
}

// mayCount reports whether d's child is in the ack set, or may inherit a member of it (D10).
func (l *Leadership) mayCount(d *downstream) bool {
	voter := election.Voter{Member: d.Child, Inherited: d.Predecessors}
	return slices.ContainsFunc(l.Membership.ListMembers(), voter.AnswersFor)
}

func (a *Admissions) markConflict(d *downstream, view *DownstreamView) {
	d.phase = phaseConflicting
	if l := view.Leadership; l != nil && l.IsEpochCommitted {
		a.RoundCount++
		d.conflictRound = l.Round + a.RoundCount
	}
}

func (ds *Downstreams) reportConflict(d *downstream, view *DownstreamView) {
	refusal := Refusal{Reason: RefusalConflict}
	if l := view.Leadership; l != nil {
		if l.ConfirmedRound < d.conflictRound && !l.IsBlocked {
			return
		}
		// Even unconfirmed, the refusal lets a voter discard its suffix and rejoin.
		refusal.Epoch, refusal.History = view.PromisedEpoch, ds.options.Log.History()
		refusal.IsConfirmed = d.conflictRound > 0 && l.ConfirmedRound >= d.conflictRound
	}
	ds.refuse(d, refusal)
}
