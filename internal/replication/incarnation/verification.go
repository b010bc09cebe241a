package incarnation

import "example.com/cascade/internal/model/gtid"

// verificationLevel says how much of the shard's history a log is known to be. Each level implies those before it.
type verificationLevel uint8

const (
	// unverified is the level after a start or a new origin. The log may be errant.
	unverified verificationLevel = iota
	// matched means that the log has matched a published primary's history, so the node may feed children and purge its log.
	matched
	// current means that the log has also held the whole committed history, so the node may serve reads.
	current
)

// VerificationState is what this process has learned about its own log (D4, F3). The zero value is that of a start.
type VerificationState struct {
	level verificationLevel
	// readableFrom is the sequence that storage must have applied before it serves a read.
	readableFrom                         gtid.Sequence
	hasFollowedPrimary, isChosen, hasLed bool
}

// IsVerified reports whether the log has matched a published primary's history.
func (v *VerificationState) IsVerified() bool { return v.level >= matched }

// IsReadable reports whether the log has caught up with the committed history.
func (v *VerificationState) IsReadable() bool { return v.level == current }

// GetReadableFrom returns the sequence that storage must have applied before it serves a read.
func (v *VerificationState) GetReadableFrom() gtid.Sequence { return v.readableFrom }

// HasFollowedPrimary reports whether the primary that verified the log was this node or its parent. Elections prefer such a log (F3).
func (v *VerificationState) HasFollowedPrimary() bool { return v.hasFollowedPrimary }

// CanDonate reports whether the node's storage is fit for a snapshot (T6).
func (v *VerificationState) CanDonate() bool { return v.IsReadable() || v.isChosen }

// HasLed reports whether this process has won an election, which has then checked its origin.
func (v *VerificationState) HasLed() bool { return v.hasLed }

// RecordMatch reports that the log has matched a published primary's history, with isDirect that of this node or its parent.
func (v *VerificationState) RecordMatch(isDirect bool) {
	v.level, v.hasFollowedPrimary = max(v.level, matched), v.hasFollowedPrimary || isDirect
}

// RecordCurrent reports that the log up to commit has held the whole committed history.
func (v *VerificationState) RecordCurrent(commit gtid.Sequence) {
	if v.level != current {
		v.level, v.readableFrom = current, commit
	}
}

// RecordChosen reports that an election has chosen this log.
func (v *VerificationState) RecordChosen() { v.isChosen = true }

// RecordEpochStart reports that this process has appended the first frame of an epoch.
func (v *VerificationState) RecordEpochStart() { v.isChosen, v.hasLed = true, true }

// RecordStepDown reports that clients have seen the frames up to commit, which storage may still lack (P3).
func (v *VerificationState) RecordStepDown(commit gtid.Sequence) { v.readableFrom = commit }

// StopServing ends reads and donations, as before a rebuild.
func (v *VerificationState) StopServing() { v.level, v.isChosen = min(v.level, matched), false }

// Forget treats the log as a start does. The recovery behind a new origin may have lost its committed frames.
func (v *VerificationState) Forget() {
	v.level, v.hasFollowedPrimary, v.isChosen = unverified, false, false
}
