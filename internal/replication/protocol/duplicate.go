package protocol

import (
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/tree"
)

// This file keeps two processes with one node's ID from counting as one member (D3).

// unconfirmedAddressDetail is the status of a voter that awaitsAddress.
const unconfirmedAddressDetail = "no message has reached this process at its node's address; check that address, and that no other process runs with this node's id"

// awaitsAddress reports whether this voter must stay out, since it may be a clone.
func (r *Replica) awaitsAddress() bool { return !r.incarnation.HasAddress() && r.isVoter() }

// awaitsAddressInEpoch reports whether this voter has learned of its leader without a control message, as from the store.
func (r *Replica) awaitsAddressInEpoch() bool {
	return !r.incarnation.HasAddressIn(r.state.PromisedEpoch) && r.leadership == nil && r.getPromisedLeader() != "" && r.isVoter()
}

// advanceAddressProbe asks the other voters for a message. Every node answers one that has no origin (S7).
func (r *Replica) advanceAddressProbe() {
	if !r.awaitsAddress() && !r.awaitsAddressInEpoch() || !r.incarnation.TryProbeAddress(r.clock.now) {
		return
	}
	for _, id := range r.listVoters() {
		if id != r.options.ID {
			r.effects.Send(id, Message{StoreID: r.state.StoreID})
		}
	}
}

// refuseDuplicate refuses the downstream, and returns true, if another process with its child's ID is acknowledging to this
// leader. Both have had the address, so the leader asks which has it now. The refused one must confirm it again.
func (r *Replica) refuseDuplicate(id tree.DownstreamID, child durability.Member) bool {
	owner := r.incarnation.TakeAddressOwner(child.ID)
	if r.leadership == nil || owner == child.Incarnation {
		return false
	}
	f := r.leadership.followers.findNode(child.ID)
	if f == nil || f.Member.Incarnation == child.Incarnation || !r.downstreams.HasVoterStream(f.Member) || !r.isReachable(f) {
		return false
	}
	r.downstreams.Refuse(id, tree.RefusalDuplicate)
	r.sendWatermarkQuery(child.ID)
	return true
}
