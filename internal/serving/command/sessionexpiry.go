package command

import (
	"encoding/binary"
	"iter"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
)

// sessionExpiryBatchSize is the number of table entries that one call examines.
const sessionExpiryBatchSize = 256

// ListSessionExpiries yields prepared calls that together free the sessions, and their
// replies, that have not been used after sequence lastUse. No client can send these calls.
func ListSessionExpiries(lastUse gtid.Sequence) iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for first := uint32(0); first < sessionTableSize; first += sessionExpiryBatchSize {
			spec := &definition{Spec: commandspec.Spec{Name: "cascade.expiresessions", Flags: commandspec.FlagWrite | commandspec.FlagRemoves | commandspec.FlagSession}}
			spec.run = func(e *execution, _ *Call) error { return e.expireSessions(first, lastUse) }
			call := &Call{spec: spec, flags: spec.Flags, slot: NoSlot}
			if call.AppendArgument([]byte(spec.Name)); !yield(call) {
				return
			}
		}
	}
}

func (e *execution) expireSessions(firstIndex uint32, lastUse gtid.Sequence) error {
	// The end of the last batch carries into the prefix.
	getKey := func(index uint32) []byte {
		return binary.BigEndian.AppendUint32(nil, uint32(prefixSession)*sessionTableSize+index)[1:]
	}
	var expired []sessionRecord
	err := e.reader.IterateElements(getKey(firstIndex), getKey(firstIndex+sessionExpiryBatchSize), false, func(_, encoded []byte) bool {
		if session, err := decodeSession(encoded); err == nil && session.id != 0 && session.usedAt <= lastUse {
			expired = append(expired, session)
		}
		return true
	})
	if err != nil {
		return err
	}
	for _, session := range expired {
		e.deleteReplies(session)
		e.putSession(session.id, sessionRecord{})
	}
	e.writeCount(len(expired))
	return nil
}
