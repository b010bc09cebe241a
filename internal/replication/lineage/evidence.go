package lineage

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// Evidence is what a process knows of its shard's histories, apart from its durable state. It outlasts a Guard.
type Evidence struct {
	// Proof is that of the latest recovery. The node saves it, and passes it on to any node that asks.
	Proof Proof
	// Record is the last that the process has read from a store, whatever its identity.
	Record shard.Record
}

// AddProof keeps proof if its history replaces that of e.Proof, and reports whether it does.
func (e *Evidence) AddProof(proof Proof) bool {
	isLater := proof.history.Replaces(e.Proof.history)
	if isLater {
		e.Proof = proof
	}
	return isLater
}

// RenewProof replaces e.Proof by proof if that has another signature of the same history, and reports whether it does.
func (e *Evidence) RenewProof(proof Proof) bool {
	isRenewed := len(proof.signed) > 0 && Compare(proof.history, e.Proof.history) == Same
	if isRenewed {
		e.Proof = proof
	}
	return isRenewed
}

// HasReadStore reports whether the process has last read the store that state names.
func (e *Evidence) HasReadStore(state *shard.DurableState) bool {
	return e.Record.StoreID != "" && e.Record.StoreID == state.StoreID
}

// Report is a member's answer to Effects.QueryHistory. It is zero for a member that does not answer.
type Report struct {
	IsAnswer bool
	Proof    Proof
	// Claims and PrimaryEpoch have no signature. They count only before format version 5 is active (G3).
	Claims       Claims
	PrimaryEpoch gtid.Epoch
}

// Claims is what a node's durable state says of recoveries.
type Claims struct {
	// HistoryID is that of the node's origin, if it has one.
	HistoryID
	// RecoveryEpoch is an epoch of the latest forced failover that the node knows of, even if that has fenced it.
	RecoveryEpoch gtid.Epoch `json:"recovery_epoch,omitempty"`
	// ConflictStoreID is the shard.FormatConflictStoreID with which the node has fenced itself, if it has.
	ConflictStoreID string `json:"conflict_store_id,omitempty"`
}

// BuildClaims returns the claims of a node with state.
func BuildClaims(state shard.DurableState) (claims Claims) {
	// The promise of a restored disk is the first epoch of a generation that no recovery may ever have started.
	if epoch := state.GetSupersedingEpoch(); epoch != state.PromisedEpoch || (epoch-1).NextGeneration() != epoch {
		claims.RecoveryEpoch = epoch
	}
	if election := state.Election; election != nil {
		claims.HistoryID = IdentifyOrigin(election.Origin)
	}
	claims.RecoveryEpoch = max(claims.RecoveryEpoch, state.GetOriginEpoch())
	if state.GetConflictingOrigin() != nil {
		claims.ConflictStoreID = state.StoreID
	}
	return claims
}

// chooseFencedStoreID returns the identity with which a node of origin must fence itself for later, or "" if that does not replace it.
func chooseFencedStoreID(origin *shard.Origin, later HistoryID) string {
	switch own := IdentifyOrigin(*origin); {
	case !later.Replaces(own):
		return ""
	case Compare(own, later) == Conflicting:
		return shard.FormatConflictStoreID(*origin)
	default:
		return shard.FormatSupersededStoreID(later.OriginEpoch)
	}
}

// chooseUnsignedFence is chooseFencedStoreID for the part of r that has no signature.
func (r *Report) chooseUnsignedFence(origin *shard.Origin) string {
	switch epoch := max(r.PrimaryEpoch, r.Claims.RecoveryEpoch); {
	case epoch.Generation() > origin.Epoch.Generation():
		return shard.FormatSupersededStoreID(epoch)
	case r.Claims.ConflictStoreID != "" && r.Claims.ConflictStoreID == shard.FormatConflictStoreID(*origin):
		return r.Claims.ConflictStoreID
	case r.PrimaryEpoch > r.Claims.OriginEpoch: // Its history has had a primary.
		return chooseFencedStoreID(origin, r.Claims.HistoryID)
	}
	return ""
}
