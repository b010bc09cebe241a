package rebuild

import (
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// A node that has lost only its storage may hold the vote without which the shard gets no
// primary, and without a primary no restarted node knows that it may donate (T4). But the
// chain hash of the receiver's own log proves a snapshot within it, when that log is aligned.
// For later storage, the donor needs its verified commit.

// KeptLog describes the log that the receiver of a snapshot keeps.
type KeptLog struct {
	Base gtid.Sequence
	Last gtid.GTID
	// OriginEpoch is nil unless the receiver has an origin.
	OriginEpoch *gtid.Epoch
}

// DescribeKeptLog returns the description of log, whose node has state.
func DescribeKeptLog(log *wal.Log, state shard.DurableState) *KeptLog {
	kept := &KeptLog{Base: log.Base(), Last: log.Last().GTID}
	if state.Election != nil {
		kept.OriginEpoch = new(state.Election.Origin.Epoch)
	}
	return kept
}

// Donor is a node that no primary may have verified since its start.
type Donor struct {
	State shard.DurableState
	Log   *wal.Log
	// Applied is the position of its storage.
	Applied gtid.GTID
}

// MayServe reports whether a receiver that keeps kept, which may be nil, can check the donor's data, or an earlier process has.
func (d Donor) MayServe(kept *KeptLog) bool { return d.isWithin(kept) || d.isVerifiedFor(kept) }

// MayForward reports whether a receiver that keeps kept may pass its snapshot on. With a kept log it may get
// one from an unverified donor, which only that log can prove.
func MayForward(kept *KeptLog) bool { return kept == nil }

// GetCommitFor returns the base of kept if the verified commit covers it, or else 0.
// A restarted node applies nothing until a primary has verified it, so its storage may precede that base.
func (d Donor) GetCommitFor(kept *KeptLog) gtid.Sequence {
	if !d.isVerifiedFor(kept) || d.getVerifiedCommit().Sequence < kept.Base {
		return 0
	}
	return kept.Base
}

// isWithin reports whether kept covers the donor's storage. That log cannot prove storage of
// a later epoch, which would replace it, so the donor must have written all of that itself (D6).
func (d Donor) isWithin(kept *KeptLog) bool {
	if kept == nil || d.State.Errant {
		return false
	}
	return kept.Base <= d.Applied.Sequence && d.Applied.Sequence <= kept.Last.Sequence && (d.Applied.Epoch <= kept.Last.Epoch || d.isStorageSealed())
}

// isStorageSealed reports whether the donor has written its log up to its storage itself (D6).
func (d Donor) isStorageSealed() bool {
	return (d.State.UnsealedFrom == 0 || d.State.UnsealedFrom > d.Applied.Sequence) && !d.State.HasUnverifiedBase
}

// isVerifiedFor reports whether an earlier process has verified the donor's log and storage (D10), since
// the origin that the receiver has too. No forced failover that the receiver knows of can then have lost it.
func (d Donor) isVerifiedFor(kept *KeptLog) bool {
	if kept == nil || kept.OriginEpoch == nil || d.State.Election == nil || d.State.Errant || d.State.Incarnation == "" {
		return false
	}
	commit, origin := d.getVerifiedCommit(), d.State.Election.Origin.Epoch
	isSinceOrigin := origin == *kept.OriginEpoch && commit.Epoch > origin && commit.Epoch.Generation() == origin.Generation()
	// The saved commit may trail a flush. A verified process applies only committed frames (C4).
	return isSinceOrigin && d.Log.History().Contains(commit) && (d.Applied.Sequence <= commit.Sequence || d.isStorageSealed())
}

// getVerifiedCommit returns the later of the sealed commit and the saved one, unless a crash has left that beyond the log.
func (d Donor) getVerifiedCommit() gtid.GTID {
	if saved := d.State.Election.VerifiedCommit; d.Log.History().Contains(saved) {
		return gtid.Max(saved, d.Log.GetVerifiedCommit())
	}
	return d.Log.GetVerifiedCommit()
}
