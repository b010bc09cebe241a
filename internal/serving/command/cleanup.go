package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
)

// After a split each side deletes the other's keys by ordinary transactions, so replicas, checksums and backups need no rule of
// their own. Nothing writes a foreign key, so a transaction deletes what an earlier scan has found, without a read.
// Each starts with this element, by which the change feed omits it.
//
//	prefixCleanup -> shard, number of forks, CleanupPhase, cursor (uvarints)

var cleanupKey = []byte{prefixCleanup}

// CleanupPhase says what a cleanup deletes next.
type CleanupPhase uint8

// The phases, in order.
const (
	CleanupValues CleanupPhase = iota
	CleanupRecords
	CleanupDone
)

// CleanupProgress is how far a shard has deleted what its present forks exclude.
type CleanupProgress struct {
	Phase CleanupPhase
	// Cursor is the next hash of CleanupValues.
	Cursor uint64
}

// ReadCleanupProgress returns the progress for the forks of ownership. A new fork, and so a new shard, starts again.
func ReadCleanupProgress(reader Reader, ownership *split.Ownership) (CleanupProgress, error) {
	if len(ownership.ListForks()) == 0 {
		return CleanupProgress{Phase: CleanupDone}, nil
	}
	encoded, found, err := reader.GetElement(cleanupKey, nil)
	if err != nil || !found {
		return CleanupProgress{}, err
	}
	input := decoder{remaining: encoded}
	if int(input.readUvarint()) != ownership.Shard || int(input.readUvarint()) != len(ownership.Forks) {
		return CleanupProgress{}, input.err
	}
	return CleanupProgress{CleanupPhase(input.readUvarint()), input.readUvarint()}, input.err
}

// Deletion is a key that a split has given to another shard.
type Deletion struct {
	key []byte
	// value has the payload of a collection only, and sequence is that of a record.
	value             storedValue
	isRecord, isTimed bool
	sequence          gtid.Sequence
}

// FindDeletion takes a write that storage holds. It returns the deletion of its key if ownership excludes its slot. The records of channels have none.
func FindDeletion(ownership *split.Ownership, write writeset.Write) (deletion Deletion, found bool) {
	key, encoded, isRecord := write.Key, write.Value, write.Kind != writeset.Put
	if slot, hasSlot := findStoredSlot(key); !hasSlot || !ownership.Excludes(slot) || len(encoded) == 0 {
		return deletion, false
	}
	deletion = Deletion{key: bytes.Clone(key), value: storedValue{kind: valueKind(encoded[0])}, isRecord: isRecord, isTimed: write.Kind == writeset.PutTimedRecord}
	if isRecord {
		deletion.sequence = writeset.DecodeRecordSequence(encoded)
	} else if deletion.value.kind.isCollection() {
		deletion.value.payload = bytes.Clone(encoded[1:])
	}
	return deletion, true
}

func findStoredSlot(key []byte) (slot int, found bool) {
	if IsReservedKey(key) {
		return FindAccountSlot(key)
	}
	return hashslot.Compute(key), true
}

// GetKey returns the key to delete.
func (d Deletion) GetKey() []byte { return d.key }

// NewCleanupCall returns a call that executes deletions and stores progress. They must come from the state that the primary of epoch
// has after the forks of ownership. No client can send this call.
func NewCleanupCall(epoch gtid.Epoch, ownership *split.Ownership, deletions []Deletion, progress CleanupProgress) *Call {
	spec := &definition{Spec: commandspec.Spec{Name: "cascade.cleanup", Flags: commandspec.FlagWrite | commandspec.FlagRemoves | commandspec.FlagSession}}
	spec.run = func(e *execution, _ *Call) error {
		// Another history may use the id of a collection, and own the slots.
		if e.gtid.Epoch != epoch {
			return newReplyError("ERR the cleanup was planned in epoch=%d, and this is epoch=%d", epoch, e.gtid.Epoch)
		}
		return e.deleteForeignKeys(ownership, deletions, progress)
	}
	call := &Call{spec: spec, flags: spec.Flags, slot: NoSlot}
	call.AppendArgument([]byte(spec.Name))
	return call
}

func (e *execution) deleteForeignKeys(ownership *split.Ownership, deletions []Deletion, progress CleanupProgress) error {
	logged, horizons := e.primary.getSplits().ownership, e.transaction.Horizons()
	for _, deletion := range deletions {
		if slot, _ := findStoredSlot(deletion.key); !logged.Excludes(slot) {
			return newReplyError("ERR the cleanup names key=%.64q, whose slot=%d the log does not exclude", deletion.key, slot)
		}
	}
	e.putElement(cleanupKey, appendUvarints(nil, uint64(ownership.Shard), uint64(len(ownership.Forks)), uint64(progress.Phase), progress.Cursor))
	for _, deletion := range deletions {
		switch keyTime, _ := writeset.ParseKeyTime(deletion.key); {
		case !deletion.isRecord:
			if err := e.deleteElements(deletion.value); err != nil {
				return err
			}
			e.transaction.Delete(deletion.key)
		case deletion.isTimed && keyTime >= horizons.Time:
			e.transaction.ExpireTimedRecord(deletion.key)
		case !deletion.isTimed && deletion.sequence > horizons.Sequence:
			e.transaction.ExpireRecord(deletion.key)
		}
	}
	if progress.Phase == CleanupDone { // An account that is left would contradict its missing buckets.
		for _, slots := range hashslot.CollectRanges(logged.Excludes) {
			for _, prefix := range []byte{prefixHoldBucket, prefixBusyAccount} {
				getKey := func(slot int) []byte { return binary.BigEndian.AppendUint16([]byte{prefix}, uint16(slot)) }
				e.transaction.DeleteElementRange(getKey(slots.First), getKey(slots.Last+1))
			}
		}
	}
	e.writeCount(len(deletions))
	return nil
}

// isCleanup reports whether writes are those of a cleanup's transaction.
func isCleanup(writes []writeset.Write) bool {
	return len(writes) > 0 && writes[0].Kind == writeset.PutElement && slices.Equal(writes[0].Key, cleanupKey)
}
