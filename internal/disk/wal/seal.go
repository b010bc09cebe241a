package wal

import (
	"bytes"

	"example.com/cascade/internal/model/gtid"
)

// The seal is what the log's own node has synced. It follows the sync point in the same write.
// Any other writer leaves it unchanged. Releases before 0.5.0 neither read nor write its extension.
//
//	seal:      sequence(8) checksum of the sync point(8) checksum(8)
//	extension: epoch(8) commit_epoch(8) commit_sequence(8) checksum of the whole record(8)
const (
	sealSize          = 24
	sealExtensionSize = 32
)

type seal struct {
	isValid bool
	// isForeign is true if another writer has synced the log since.
	isForeign bool
	// hasEnd is true if the extension is valid. Otherwise end has only a sequence, and verifiedCommit is zero.
	hasEnd              bool
	end, verifiedCommit gtid.GTID
}

func appendSeal(encodedSyncPoint []byte, end, verifiedCommit gtid.GTID) []byte {
	encoded := order.AppendUint64(encodedSyncPoint, uint64(end.Sequence))
	encoded = appendChecksum(append(encoded, encoded[syncPointChecksumOffset:syncPointSize]...), syncPointSize)
	for _, field := range [...]uint64{uint64(end.Epoch), uint64(verifiedCommit.Epoch), uint64(verifiedCommit.Sequence)} {
		encoded = order.AppendUint64(encoded, field)
	}
	return appendChecksum(encoded, 0)
}

func parseSeal(record []byte) (parsed seal) {
	if parsed.isValid = hasChecksum(record, syncPointSize, syncPointSize+sealSize); !parsed.isValid {
		return parsed
	}
	encoded := record[syncPointSize:]
	parsed.end.Sequence = gtid.Sequence(order.Uint64(encoded))
	parsed.isForeign = !bytes.Equal(encoded[8:16], record[syncPointChecksumOffset:syncPointSize])
	if parsed.hasEnd = hasChecksum(record, 0, syncRecordSize); parsed.hasEnd {
		extension := encoded[sealSize:]
		parsed.end.Epoch = gtid.Epoch(order.Uint64(extension))
		parsed.verifiedCommit = gtid.GTID{Epoch: gtid.Epoch(order.Uint64(extension[8:])), Sequence: gtid.Sequence(order.Uint64(extension[16:]))}
	}
	return parsed
}

// ReportUnsealedFrames calls Options.OnUnsealed if the log extends beyond a valid seal. Open does so, and OpenReadOnly does not.
func (l *Log) ReportUnsealedFrames() error {
	found := l.recovered.seal
	if l.options.OnUnsealed == nil || !found.isValid || found.end.Sequence >= l.last.Position().Sequence {
		return nil
	}
	return l.options.OnUnsealed(found.end.Sequence, found.isForeign)
}

// GetSealedEnd returns the last GTID that the node had synced before the log was opened, whatever damage has removed since.
// isKnown is false if the seal is lost too, or if the last writer was another program or a release before 0.5.0.
func (l *Log) GetSealedEnd() (end gtid.GTID, isKnown bool) {
	return l.recovered.seal.end, l.recovered.seal.hasEnd
}

// SetVerifiedCommit takes the last GTID that the node, with a verified log, knows to be committed. The next sync seals it (D10).
func (l *Log) SetVerifiedCommit(commit gtid.GTID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.verifiedCommit = commit
}

// GetVerifiedCommit returns the last durable argument of SetVerifiedCommit, limited to the frames that were synced with it.
func (l *Log) GetVerifiedCommit() gtid.GTID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncedCommit
}

// limitVerifiedCommit returns the commit to seal with end. A crash must not leave one beyond the log, which would then verify no frame.
func (l *Log) limitVerifiedCommit(end gtid.GTID) gtid.GTID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if history := l.last.History; l.verifiedCommit.Sequence > end.Sequence && history.Contains(l.verifiedCommit) && history.Contains(end) {
		return end
	}
	return l.verifiedCommit
}

// isSyncedThrough reports whether the frames up to sequence are durable, and the verified commit as far as it covers them.
func (l *Log) isSyncedThrough(sequence gtid.Sequence) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.synced.Position().Sequence >= sequence && l.syncedCommit.Sequence >= min(sequence, l.verifiedCommit.Sequence)
}

// syncThrough is SyncThrough for the holder of writeMutex.
func (l *Log) syncThrough(sequence gtid.Sequence) error {
	if err := l.syncTail(); err != nil || l.isSyncedThrough(sequence) {
		return err
	}
	return l.fail(l.resealLog())
}

// buildIntent returns the record for a sync that extends the writer's frames to end.
func (l *Log) buildIntent(end gtid.GTID) intent {
	return intent{end: end, durableSequence: l.writer.end.position.Sequence, commit: l.limitVerifiedCommit(end), previousCommit: l.GetVerifiedCommit()}
}

// resealLog durably records the verified commit, and that every written frame is synced.
func (l *Log) resealLog() error {
	if !l.writer.segment.hasIntent() {
		return l.writeSyncPoint()
	}
	record := l.buildIntent(l.writer.end.position.GTID)
	if err := l.writer.writeIntent(record); err != nil {
		return err
	}
	if err := l.writer.file.SyncData(); err != nil {
		return err
	}
	l.setSyncedCommit(record.commit)
	return nil
}

func (l *Log) setSyncedCommit(commit gtid.GTID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncedCommit = commit
}
