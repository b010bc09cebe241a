package protocol

import (
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
)

func (r *Replica) getOrigin() *shard.Origin {
	if r.state.Election == nil {
		return nil
	}
	return &r.state.Election.Origin
}

// reconcileOrigin brings whichever of this node and a message's sender has
// the older origin up to date, and reports whether the message is valid here (S3, S7).
func (r *Replica) reconcileOrigin(from string, message Message) bool {
	switch origin := message.Origin; {
	case origin == nil || origin.Epoch < r.store.record.Epoch:
	case r.isPlannedVoter(from) || r.isMember(from):
		if r.adoptOrigin(*origin) {
			r.adoptStore(message.StoreID)
		}
	case r.getOrigin() != nil && lineage.CompareOrigins(*r.getOrigin(), *origin) == lineage.Older:
		// A reader may not say who the voters are. As a mark store, it may refuse.
		r.incarnation.RefuseInheritance("node=" + from)
	}
	switch own := r.getOrigin(); {
	case own == nil:
		return message.Origin == nil && message.StoreID == r.state.StoreID
	case message.Origin == nil || lineage.CompareOrigins(*own, *message.Origin) == lineage.Newer:
		r.send(from, Message{})
		return false
	default:
		return own.IsSame(message.Origin) && !r.state.IsSuperseded()
	}
}

// adoptOrigin moves to origin if it is newer than this node's, and reports whether it was.
func (r *Replica) adoptOrigin(origin shard.Origin) bool {
	state := shard.ElectionState{}
	if r.state.Election != nil {
		if state = *r.state.Election; lineage.CompareOrigins(state.Origin, origin) != lineage.Older {
			return false
		}
	}
	r.stepDown("the shard has a new origin")
	r.raisePromise(origin.Epoch)
	r.logTasks.copy = nil
	r.forgetVerification()
	state.Origin, r.state.Election = origin, &state
	r.incarnation.Reset(&state)
	r.startElector()
	return true
}

// forgetVerification treats the log as a start does (D4). The recovery behind a new origin may have lost its committed frames.
func (r *Replica) forgetVerification() {
	r.stopServing()
	r.downstreams.CloseStarted()
	r.verification.Forget()
	r.upstream.Freshness.Forget()
	r.log.SetVerified(false)
}

// AdoptStore makes a node that has an origin trust the rebuilt store storeID (S7).
func (r *Replica) AdoptStore(storeID string) {
	if r.getOrigin() != nil {
		r.adoptStore(storeID)
		r.advance()
	}
}

func (r *Replica) adoptStore(storeID string) {
	if storeID != r.state.StoreID {
		r.state.StoreID, r.state.StoreRevision, r.store.record = storeID, 0, shard.Record{}
	}
}
