package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// authority decides who leads the shard, and whose acknowledgements count. It is
// an elector, except on a shard that has yet to leave format version 1.
type authority interface {
	// tick follows each Tick, and advance every input.
	tick(elapsed time.Duration)
	advance()
	handleMessage(from string, message Message)

	// observeRecordChange follows a change of the shard record, and observePromise one of the promise.
	observeRecordChange(previous shard.Record)
	observePromise()
	// These take what is known about the leader of the promised epoch.
	observeCandidate()
	observeHeartbeat(FeedState)
	observeLeaderLost()
	// recordProgress precedes the loss of what followers have acknowledged (E11).
	recordProgress()

	abandonCandidacy(reason string)
	startSwitchover(target string)
	isCoordinating() bool
	isHoldingRequests() bool

	getMembership() durability.Membership
	// getPrimary returns the node to which clients should be sent, and its epoch.
	getPrimary() (string, gtid.Epoch)
	// getPromisedLeader returns the node to stream the promised epoch from, or "".
	getPromisedLeader() string
	// annotate completes what the Replica publishes.
	annotate(shard.Progress, FeedState) (shard.Progress, FeedState)
	// describeFailover says what a failover is waiting for, or "" if there is none.
	describeFailover() string
}

func (r *Replica) getOrigin() *shard.Origin {
	if r.state.Election == nil {
		return nil
	}
	return &r.state.Election.Origin
}

// reconcileAuthority brings whichever of this node and a message's sender has
// the older origin up to date, and reports whether the message is valid here (S3, E13).
func (r *Replica) reconcileAuthority(from string, message Message) bool {
	switch origin := message.Origin; {
	case origin == nil || origin.Epoch < r.record.Epoch:
	case r.isPlannedVoter(from) || r.isMember(from):
		if r.adoptOrigin(*origin) {
			r.adoptStore(message.StoreID)
		}
	case r.elector != nil && origin.Epoch > r.getOrigin().Epoch:
		// A reader may not say who the voters are. As a witness, it may refuse.
		r.elector.witness.refusedBy = "node=" + from
	}
	switch own := r.getOrigin(); {
	case own == nil:
		return message.Origin == nil && message.StoreID == r.state.StoreID
	case message.Origin == nil || message.Origin.Epoch < own.Epoch:
		r.send(from, Message{})
		return false
	default:
		return own.IsSame(message.Origin)
	}
}

// adoptOrigin moves to origin if it is newer than this node's, and reports whether it was.
// The published primary of the origin's epoch continues to lead.
func (r *Replica) adoptOrigin(origin shard.Origin) bool {
	state := shard.ElectionState{}
	if r.state.Election != nil {
		if state = *r.state.Election; origin.Epoch <= state.Origin.Epoch {
			return false
		}
	}
	if !r.isPrimary() {
		r.stepDown("the voters now elect among themselves")
	}
	r.raisePromise(origin.Epoch)
	r.copy = nil
	r.upstream.closeStreams(func(s *stream) bool { return s.mode == ModeCopy })
	state.Origin, r.state.Election = origin, &state
	r.startElector()
	return true
}

// AdoptStore makes a node that has an origin trust the rebuilt store storeID (E13).
func (r *Replica) AdoptStore(storeID string) {
	if r.elector != nil {
		r.adoptStore(storeID)
		r.advance()
	}
}

func (r *Replica) adoptStore(storeID string) {
	if storeID != r.state.StoreID {
		r.state.StoreID, r.state.StoreRevision, r.record = storeID, 0, shard.Record{}
	}
}
