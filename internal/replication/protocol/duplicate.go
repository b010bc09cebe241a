package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
)

// This file tells apart two processes with one voter's ID (D3). Any process can subscribe,
// but only the one at the voter's address receives control messages, and so can vote.

// refuseDuplicate refuses the feed, and returns true, if another process with its child's ID is acknowledging to this
// leader. A pause of that process ends no refusal. The child's answer at the voter's address does.
func (r *Replica) refuseDuplicate(requested *feed) bool {
	child := requested.Child
	owner, hasAnswered := r.addressOwners[child.ID]
	if r.leadership == nil || owner == child.Incarnation {
		return false
	}
	f := r.leadership.followers.findNode(child.ID)
	if f == nil || f.Member.Incarnation == child.Incarnation || !r.hasTailFeed(f.Member) {
		return false
	}
	if isEarlierRelease := hasAnswered && owner == ""; !r.isReachable(f) && (f.refusedIncarnation != child.Incarnation || isEarlierRelease) {
		return false
	}
	f.refusedIncarnation = child.Incarnation
	r.refuseFeed(requested, Refusal{Reason: RefusalDuplicate})
	r.sendMarkQuery(child.ID)
	return true
}

// canVote reports whether the ack set names f's process, or that has answered at its node's address.
func (r *Replica) canVote(f *follower) bool {
	owner, hasAnswered := r.addressOwners[f.Member.ID]
	return containsIncarnation(r.membership.Current.AckSet, f.Member) || hasAnswered && (owner == "" || owner == f.Member.Incarnation)
}

// queryAddressOwners asks which process has the address of each follower that may be unable to vote.
func (r *Replica) queryAddressOwners() {
	for _, f := range r.leadership.followers {
		if r.isReachable(f) && !r.canVote(f) {
			r.sendMarkQuery(f.Member.ID)
		}
	}
}

// getAckSetName returns the member that f is in the ack set. A process that may be
// unable to vote keeps the name that it has inherited, which the one that can may inherit too.
func (r *Replica) getAckSetName(f *follower) durability.Member {
	if index := slices.IndexFunc(r.membership.Current.AckSet, f.AnswersFor); index >= 0 && !r.canVote(f) {
		return r.membership.Current.AckSet[index]
	}
	return f.Member
}
