package changefeed

import (
	"cmp"

	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// maxPartDistance is more sequences than usually separate two staged parts.
const maxPartDistance = 20_000

// expandStaged returns the payload of f with the staged writes that it refers to, if any.
func expandStaged(log *wal.Log, f frame.Frame) ([]byte, error) {
	first := writeset.DecodeFirst(f.Payload())
	if first.Kind != writeset.ApplyStaged {
		return f.Payload(), nil
	}
	var assembler writeset.Assembler
	assembler.Reserve(f.Payload())
	readErr := visitFirstWrites(log, first.StagedSequence()-1, f.Previous().Sequence, func(_ frame.Frame, write writeset.Write) bool {
		if write.Kind == writeset.Stage {
			assembler.AddPart(write)
		}
		return true
	})
	payload, err := assembler.Expand(f.Payload())
	return payload, cmp.Or(readErr, err)
}

// findPartlyPurged returns the transaction whose first staged parts precede the log, or
// nil. If it misses one, the feed fails there with ErrPurged and so still has no gap.
func findPartlyPurged(log *wal.Log, commit gtid.Sequence) (found *gtid.GTID, err error) {
	base := log.Base()
	lastPart := base
	err = visitFirstWrites(log, base, commit, func(f frame.Frame, write writeset.Write) bool {
		switch {
		case write.Kind == writeset.ApplyStaged:
			found = &gtid.GTID{Epoch: f.Epoch(), Sequence: f.FirstSequence()}
		case write.Kind == writeset.Stage && write.StagedOffset() == 0:
			return false
		case write.Kind == writeset.Stage:
			lastPart = f.FirstSequence()
		}
		return found == nil && f.FirstSequence() < lastPart+maxPartDistance
	})
	return found, err
}

// visitFirstWrites visits the transaction frames in (after, last] until visit returns false.
func visitFirstWrites(log *wal.Log, after, last gtid.Sequence, visit func(frame.Frame, writeset.Write) bool) error {
	cursor, err := log.NewCursor(after)
	if err != nil {
		return err
	}
	defer cursor.Close()
	for {
		frames, err := cursor.Next(last, readSize)
		if err != nil || len(frames) == 0 {
			return err
		}
		for _, f := range frames {
			if f.Kind() == frame.KindTransactions && !visit(f, writeset.DecodeFirst(f.Payload())) {
				return nil
			}
		}
	}
}
