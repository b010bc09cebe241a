package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
)

// IDEMPOTENT stores each request's reply in an element, in the same transaction
// as the write. Elements are ordered by the issue time that the client states,
// so one range deletion reclaims all that are older than the horizon. The horizon
// is stored too, and a request below it is refused: a wrong clock can cause a
// refusal, but never a second execution.
//
//	record key:   prefixIdempotencyRecord, issued_at_ms (8 bytes), request_id
//	record value: fingerprint, protocol version, epoch, sequence (uvarints), digest, reply
//
// The digest is present if the protocol version has digestFlag.

const (
	// IdempotencyRetention is the minimum time for which a request is remembered.
	IdempotencyRetention = 10 * time.Minute
	// horizonStep is the minimum advance of the horizon, and so the interval between range deletions.
	horizonStep = time.Minute

	maxRequestIDSize   = 128
	maxStoredReplySize = 64 << 10

	// Fingerprints can be made to collide, so from format version 4 on a record also has the start of a SHA-256.
	requestDigestSize = 16
	digestFlag        = 0x40
)

var horizonKey = []byte{prefixIdempotencyHorizon}

// idempotencyKey identifies a request and its contents.
type idempotencyKey struct {
	issuedAtMs  int64
	requestID   []byte
	fingerprint uint64
	digest      [requestDigestSize]byte
}

func parseIdempotencyKey(issuedAt, requestID []byte, spec *Spec, operands [][]byte) (idempotencyKey, error) {
	issuedAtMs, ok := resp.ParseInteger(issuedAt)
	if !ok || issuedAtMs <= 0 {
		return idempotencyKey{}, newReplyError("ERR issued_at_ms '%s' is not a Unix time in milliseconds", truncateForError(issuedAt))
	}
	if len(requestID) == 0 || len(requestID) > maxRequestIDSize {
		return idempotencyKey{}, newReplyError("ERR request_id must have 1 to %d bytes, got %d", maxRequestIDSize, len(requestID))
	}
	fingerprint, hasher, buffer := xxh3.HashString(spec.Name), sha256.New(), make([]byte, 0, sha256.Size)
	hasher.Write(append(buffer, spec.Name...))
	for _, operand := range operands {
		fingerprint = xxh3.HashSeed(operand, fingerprint)
		hasher.Write(binary.BigEndian.AppendUint32(buffer, uint32(len(operand))))
		hasher.Write(operand)
	}
	return idempotencyKey{issuedAtMs, requestID, fingerprint, [requestDigestSize]byte(hasher.Sum(buffer))}, nil
}

func (k idempotencyKey) appendRecordKey(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, prefixIdempotencyRecord), uint64(k.issuedAtMs))
	return append(buffer, k.requestID...)
}

// runIdempotent replies like WITHGTID. A repeated request gets the first reply, even if that was an error.
func runIdempotent(e *execution, call *Call) error {
	key := call.idempotency
	if err := e.loadHorizon(); err != nil {
		return err
	}
	if horizon := e.primary.idempotencyHorizon; key.issuedAtMs < horizon {
		return newReplyError("EXPIRED issued_at_ms=%d is before horizon_ms=%d; an earlier attempt may have been executed",
			key.issuedAtMs, horizon)
	}
	record, found, err := e.reader.GetElement(key.appendRecordKey(e.elementKeyBuffer[:0]), e.readBuffer[:0])
	if err != nil {
		return err
	}
	if found {
		return e.replayRequest(record, key)
	}
	clock := e.transaction.Clock()
	if nowMs := clock.Latest.UnixMilli(); key.issuedAtMs > nowMs+maxClockLead.Milliseconds() {
		return newReplyError("ERR issued_at_ms=%d is more than %v after server_time_ms=%d", key.issuedAtMs, maxClockLead, nowMs)
	}
	const recordOverhead = 256
	if err := e.reserveWriteSize(recordOverhead + len(key.requestID)); err != nil {
		return err
	}
	offset := len(e.reply.Buffer)
	if err := e.runHandler((*execution).runCommand, call); err != nil {
		return err
	}
	reply := slices.Clone(e.reply.Buffer[offset:])
	e.reply.Buffer = e.reply.Buffer[:offset]
	e.putIdempotencyRecord(key, reply)
	e.advanceHorizon(min(clock.Earliest.UnixMilli(), key.issuedAtMs) - IdempotencyRetention.Milliseconds())
	e.writeReplyWithToken(reply, e.gtid)
	return nil
}

func (e *execution) putIdempotencyRecord(key idempotencyKey, reply []byte) {
	if len(reply) > maxStoredReplySize || e.reserveWriteSize(len(reply)) != nil {
		reply = nil
	}
	record := binary.AppendUvarint(e.writeBuffer[:0], key.fingerprint)
	if version := uint64(max(e.reply.Version, resp.Version2)); e.transaction.FormatVersion() < shard.FormatVersion4 {
		record = appendGTID(binary.AppendUvarint(record, version), e.gtid)
	} else {
		record = append(appendGTID(binary.AppendUvarint(record, version|digestFlag), e.gtid), key.digest[:]...)
	}
	record = append(record, reply...)
	e.hasWritten = true
	e.transaction.PutElement(key.appendRecordKey(e.elementKeyBuffer[:0]), record)
}

func (e *execution) replayRequest(record []byte, key idempotencyKey) error {
	input := decoder{remaining: record}
	storedFingerprint, version, id := input.readUvarint(), input.readUvarint(), input.readGTID()
	hasSameDigest := true
	if version&digestFlag != 0 {
		input.remaining, hasSameDigest = bytes.CutPrefix(input.remaining, key.digest[:])
	}
	switch {
	case input.err != nil:
		return input.err
	case storedFingerprint != key.fingerprint || !hasSameDigest:
		return replyError("CONFLICT request_id was already used for another command")
	case len(input.remaining) == 0 || version&^digestFlag != uint64(max(e.reply.Version, resp.Version2)):
		return newReplyError("EXECUTED the request was executed at gtid=%s, but its reply was too large to store "+
			"or is in another protocol version", id)
	}
	if err := e.checkReplySize(); err != nil {
		return err
	}
	e.writeReplyWithToken(input.remaining, id)
	return nil
}

func (e *execution) writeReplyWithToken(reply []byte, id gtid.GTID) {
	if reply[0] == '-' {
		e.reply.Buffer = append(e.reply.Buffer, reply...)
		return
	}
	e.reply.WriteArray(2)
	e.reply.Buffer = append(e.reply.Buffer, reply...)
	e.writeToken(id)
}

func (e *execution) loadHorizon() error {
	if e.primary.idempotencyHorizon != 0 {
		return nil
	}
	encoded, found, err := e.reader.GetElement(horizonKey, e.readBuffer[:0])
	if err != nil || !found {
		return err
	}
	input := decoder{remaining: encoded}
	e.primary.idempotencyHorizon = int64(input.readUvarint())
	return input.err
}

func (e *execution) advanceHorizon(horizonMs int64) {
	previousMs := e.primary.idempotencyHorizon
	if horizonMs < previousMs+horizonStep.Milliseconds() {
		return
	}
	e.transaction.DeleteElementRange(
		idempotencyKey{issuedAtMs: previousMs}.appendRecordKey(nil),
		idempotencyKey{issuedAtMs: horizonMs}.appendRecordKey(nil))
	e.transaction.PutElement(horizonKey, binary.AppendUvarint(nil, uint64(horizonMs)))
	e.primary.idempotencyHorizon = horizonMs
}
