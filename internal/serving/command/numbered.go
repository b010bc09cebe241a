package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
)

// A numbered session makes any request safe to re-send, without a clock
// (journal/numbered-sessions.md). Its sender numbers requests in increasing order, and gives
// each a reply index that no other unanswered request has. The reply is stored at that index
// in the request's own transaction, and a retry gets it. Any other request whose number is not
// above the last executed one is refused, so a delayed attempt cannot follow a later write.
//
// Sessions occupy a table of fixed size, in which a new one evicts a long-unused one. Only the account
// that has opened a session can use it. Builds before format version 4 ignore the owner and write none.
//
//	session key:   prefixSession, table index (2 bytes)
//	session value: session id, last number, sequence of the last use, owner (uvarints)
//	reply key:     prefixSessionReply, session id (8 bytes), reply index (uvarint)
//	reply value:   number (uvarint), reply

const (
	sessionTableSize = 1 << 16
	// sessionSequenceOffset is more than a source commits while any of its senders has yet to learn of a split.
	sessionSequenceOffset = 1 << 32
	// evictionSampleCount is the number of entries among which a new session takes one.
	evictionSampleCount = 8
	// On a full disk, a session stores only short replies, and starts no reply index above maxFullDiskReplyIndex.
	maxFullDiskReplySize  = 64
	maxFullDiskReplyIndex = 16
)

// requestNumber holds the parameters of CASCADE.NUMBERED. It is zero for any other call.
type requestNumber struct {
	sessionID, replyIndex, number uint64
}

// sessionRecord is an entry of the session table. A free one is zero.
type sessionRecord struct {
	id, lastNumber uint64
	usedAt         gtid.Sequence
	// owner is a hash of the account's name, or 0 until an account has used an earlier build's session.
	owner uint64
}

// SetAccount names the account that has sent the call. It must precede the execution of one that UsesSession.
func (c *Call) SetAccount(name string) { c.account = hashAccount(name) }

func hashAccount(name string) uint64 { return xxh3.HashString(name) | 1 }

func (c *Call) isNumbered() bool { return c.number.sessionID != 0 }

// UsesSession reports whether the call is CASCADE.SESSION, CASCADE.NUMBERED or CASCADE.FENCE.
func (c *Call) UsesSession() bool { return c.isNumbered() || c.spec.Flags&commandspec.FlagSession != 0 }

// resolveNumbered replaces "CASCADE.NUMBERED session_id reply_index number command..." by its command.
func (c *Call) resolveNumbered() error {
	for index, field := range []*uint64{&c.number.sessionID, &c.number.replyIndex, &c.number.number} {
		value, ok := resp.ParseInteger(c.operands[index])
		if !ok || value < 1 {
			return replyError("ERR session_id, reply_index and number must be positive integers")
		}
		*field = uint64(value)
	}
	if len(c.operands) == 3 {
		return nil
	}
	if err := c.resolveCommand(c.operands[3:]); err != nil {
		return err
	}
	if c.spec.Flags&commandspec.FlagSession != 0 || c.spec != execSpec && c.spec.Flags&(commandspec.FlagWrite|commandspec.FlagReadOnly) == 0 {
		return newReplyError("ERR '%s' requires a data command or EXEC, got '%s'", numberedSpec.Name, c.spec.Name)
	}
	return nil
}

func appendSessionKey(buffer []byte, sessionID uint64) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, prefixSession), uint16(sessionID%sessionTableSize))
}

func appendReplyPrefix(buffer []byte, sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefixSessionReply), sessionID)
}

func (n requestNumber) appendReplyKey(buffer []byte) []byte {
	return binary.AppendUvarint(appendReplyPrefix(buffer, n.sessionID), n.replyIndex)
}

// runOpenSession handles CASCADE.SESSION. The id contains the transaction's sequence, so it is never reused.
// The shard offsets that, so that no child repeats an id that its source issues after their fork, under which a sender may retry here.
func runOpenSession(e *execution, call *Call) error {
	evicted, index, err := e.chooseSessionEntry()
	if err != nil {
		return err
	}
	e.deleteReplies(evicted)
	sessionID := (uint64(e.gtid.Sequence)+uint64(e.primary.Shard)*sessionSequenceOffset)*sessionTableSize + index
	e.putSession(index, sessionRecord{id: sessionID, usedAt: e.gtid.Sequence, owner: call.account})
	e.reply.WriteInteger(int64(sessionID))
	return nil
}

// chooseSessionEntry samples the table for a free entry. Failing that, it takes the least recently
// used one of the account that has most samples, so that a flood of sessions evicts only its own.
func (e *execution) chooseSessionEntry() (chosen sessionRecord, index uint64, err error) {
	var samples [evictionSampleCount]sessionRecord
	countByOwner := map[uint64]int{}
	for sample := range samples {
		index = xxh3.HashSeed(appendGTID(e.shortStringBuffer[:0], e.gtid), uint64(sample)) % sessionTableSize
		if samples[sample], err = e.getSession(index); err != nil || samples[sample].id == 0 {
			return sessionRecord{}, index, err
		}
		countByOwner[samples[sample].owner]++
	}
	chosen = slices.MinFunc(samples[:], func(a, b sessionRecord) int {
		return cmp.Or(cmp.Compare(countByOwner[b.owner], countByOwner[a.owner]), cmp.Compare(a.usedAt, b.usedAt))
	})
	return chosen, chosen.id % sessionTableSize, nil
}

func (e *execution) deleteReplies(session sessionRecord) {
	if session.lastNumber != 0 {
		e.transaction.DeleteElementRange(appendReplyPrefix(nil, session.id), appendReplyPrefix(nil, session.id+1))
	}
}

// runNumbered executes call unless its session has reached its number.
func runNumbered(e *execution, call *Call) error {
	request := call.number
	session, err := e.getSession(request.sessionID)
	switch {
	case err != nil:
		return err
	case session.id != request.sessionID || session.owner != 0 && session.owner != call.account:
		return newReplyError("NOSESSION session_id=%d is unknown or was evicted; this attempt did nothing", request.sessionID)
	case request.number <= session.lastNumber:
		return e.replayNumbered(call)
	}
	const recordOverhead = 128
	if err := e.reserveWriteSize(recordOverhead); err != nil {
		return err
	}
	offset := len(e.reply.Buffer)
	if err := e.runHandler(runPermitted, call); IsPaymentRefusal(err) && !e.precomputation.isRecording() {
		e.storeRefusal(err, offset)
	} else if err != nil {
		return err
	}
	e.putReply(request, e.reply.Buffer[offset:], call.MayAddData())
	e.putSession(request.sessionID, sessionRecord{request.sessionID, request.number, e.gtid.Sequence, call.account})
	return nil
}

// putReply must not let a read or a deletion fill the disk, since those are accepted when it is full.
// The retry of a request whose reply is not stored gets an error, and is not executed either.
func (e *execution) putReply(request requestNumber, reply []byte, mayAddData bool) {
	maxSize := maxStoredReplySize
	if !mayAddData && e.primary.CheckSpace != nil && e.primary.CheckSpace() != nil {
		if maxSize = maxFullDiskReplySize; request.replyIndex > maxFullDiskReplyIndex {
			return
		}
	}
	record := binary.AppendUvarint(e.writeBuffer[:0], request.number)
	if len(reply) <= maxSize && e.reserveWriteSize(len(reply)) == nil {
		record = append(record, reply...)
	}
	e.transaction.PutElement(request.appendReplyKey(e.elementKeyBuffer[:0]), record)
}

// replayNumbered leaves a reply that was provisional, or too large, to the record of the payment or request id, which has the present one.
func (e *execution) replayNumbered(call *Call) error {
	request := call.number
	record, _, err := e.reader.GetElement(request.appendReplyKey(e.elementKeyBuffer[:0]), e.readBuffer[:0])
	input := decoder{remaining: record}
	switch {
	case err != nil:
		return err
	case input.readUvarint() != request.number:
		return newReplyError("NOSESSION session_id=%d has reached number=%d and has no reply for it; this attempt did nothing", request.sessionID, request.number)
	case len(input.remaining) == 0 && call.HasRequestID(), (call.IsPayment() || call.spec == atomicSpec) && resp.IsPending(input.remaining):
		return runPermitted(e, call)
	case len(input.remaining) == 0:
		return replyError("EXECUTED the request was executed, but its reply was too large to store")
	}
	e.reply.Buffer = append(e.reply.Buffer, input.remaining...)
	return nil
}

// runAbortedExec is the command of a CASCADE.NUMBERED that has none. It stands for a
// transaction whose WATCH was lost, which aborts unless an earlier attempt has executed.
func runAbortedExec(e *execution, _ *Call) error {
	e.reply.WriteNullArray()
	return nil
}

// getSession returns the table entry of sessionID, which may hold another session.
func (e *execution) getSession(sessionID uint64) (sessionRecord, error) {
	encoded, found, err := e.reader.GetElement(appendSessionKey(e.elementKeyBuffer[:0], sessionID), e.readBuffer[:0])
	if err != nil || !found {
		return sessionRecord{}, err
	}
	return decodeSession(encoded)
}

func decodeSession(encoded []byte) (sessionRecord, error) {
	input := decoder{remaining: encoded}
	record := sessionRecord{id: input.readUvarint(), lastNumber: input.readUvarint(), usedAt: gtid.Sequence(input.readUvarint())}
	if len(input.remaining) > 0 {
		record.owner = input.readUvarint()
	}
	return record, input.err
}

// putSession writes the table entry of sessionID.
func (e *execution) putSession(sessionID uint64, session sessionRecord) {
	record := e.writeBuffer[:0]
	for _, field := range []uint64{session.id, session.lastNumber, uint64(session.usedAt), session.owner} {
		record = binary.AppendUvarint(record, field)
	}
	e.hasWritten = true
	e.transaction.PutElement(appendSessionKey(e.elementKeyBuffer[:0], sessionID), record)
}
