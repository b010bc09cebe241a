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
)

// IDEMPOTENT and ATOMIC store each request's reply in an element, in the same transaction
// as the write. Elements are ordered by the issue time that the client states,
// so one range deletion reclaims all that are older than the horizon. The horizon
// is stored too, and a request below it is refused: a wrong clock can cause a
// refusal, but never a second execution.
//
//	record key:   prefixIdempotencyRecord, issued_at_ms (8 bytes), request_id
//	record value: fingerprint, protocol version, epoch, sequence (uvarints), digest, route, reply
//
// The digest is present if the protocol version has digestFlag, and the route of an ATOMIC's legs if it has routeFlag.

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
	routeFlag         = 0x20
)

var horizonKey = []byte{prefixIdempotencyHorizon}

// idempotencyKey identifies a request and its contents.
type idempotencyKey struct {
	issuedAtMs  int64
	requestID   []byte
	fingerprint uint64
	digest      [requestDigestSize]byte
}

func parseIdempotencyKey(issuedAt, requestID []byte, spec *definition, operands [][]byte) (idempotencyKey, error) {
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

// storedReply is the outcome of a request with an id: an encoded reply, and the transaction that stored it.
type storedReply struct {
	reply []byte
	gtid  gtid.GTID
	// route is the first one of the request's legs, if hasRoute. It is zero if they have all stayed in the shard.
	route    paymentRoute
	hasRoute bool
}

func (s storedReply) isError() bool { return s.reply[0] == '-' }

// runIdempotent replies like WITHGTID. A repeated request gets the first reply, even if that was an error.
func runIdempotent(e *execution, call *Call) error {
	stored, err := e.findRequest(call.idempotency)
	if err == nil && stored.reply == nil {
		stored, err = e.runAndStore(call, (*execution).runCommand)
	}
	switch {
	case err != nil:
		return err
	case stored.isError():
		e.reply.Buffer = append(e.reply.Buffer, stored.reply...)
	default:
		e.reply.WriteArray(2)
		e.reply.Buffer = append(e.reply.Buffer, stored.reply...)
		e.writeToken(stored.gtid)
	}
	return nil
}

// findRequest returns the outcome of the request with key, which is valid until the next storage
// call. Its reply is nil if the request may execute now. The error for a reply in another protocol version comes with its gtid.
func (e *execution) findRequest(key idempotencyKey) (storedReply, error) {
	if err := e.loadHorizon(); err != nil {
		return storedReply{}, err
	}
	if horizon := e.primary.idempotencyHorizon; key.issuedAtMs < horizon {
		return storedReply{}, newReplyError("EXPIRED issued_at_ms=%d is before horizon_ms=%d; an earlier attempt may have been executed",
			key.issuedAtMs, horizon)
	}
	record, found, err := e.reader.GetElement(key.appendRecordKey(e.elementKeyBuffer[:0]), e.readBuffer[:0])
	if err != nil {
		return storedReply{}, err
	}
	if found {
		return e.decodeRequest(record, key)
	}
	return storedReply{}, nil
}

// runAndStore runs a call that findRequest has admitted, and stores its reply instead of sending it.
// If that reply is too large to store, it discards the transaction's writes and stores an error.
func (e *execution) runAndStore(call *Call, run handler) (storedReply, error) {
	const recordOverhead = 256
	key, offset := call.idempotency, len(e.reply.Buffer)
	if err := e.reserveWriteSize(recordOverhead + len(key.requestID)); err != nil {
		return storedReply{}, err
	}
	// This refusal is stored too, because the same request would be valid later.
	if nowMs := e.transaction.Clock().Latest.UnixMilli(); key.issuedAtMs > nowMs+maxClockLead.Milliseconds() {
		run = newFailingHandler(newReplyError("ERR issued_at_ms=%d is more than %v after server_time_ms=%d", key.issuedAtMs, maxClockLead, nowMs))
	}
	e.hasRequestID = true
	err := e.runHandler(run, call)
	if e.hasRequestID = false; err != nil {
		return storedReply{}, err
	}
	if reply := e.reply.Buffer[offset:]; !e.precomputation.isRecording() && reply[0] != '-' {
		if err := e.reserveStoredReply(len(reply)); err != nil {
			e.rollBack()
			e.reply.Buffer, e.hasOversizedReply = e.reply.Buffer[:offset], true
			e.reply.WriteError(err.Error())
		}
	}
	if e.reply.Buffer[offset] == '-' {
		if err := e.checkPayersAreImported(call.queued); err != nil {
			return storedReply{}, err
		}
	}
	stored := storedReply{reply: slices.Clone(e.reply.Buffer[offset:]), gtid: e.gtid, route: e.startedRoute}
	stored.hasRoute = call.spec == atomicSpec && call.hasCrossSlotLegs && !stored.isError() && e.transaction.FormatVersion().GetFeatures().HasRequestRoutes
	e.reply.Buffer = e.reply.Buffer[:offset]
	e.putIdempotencyRecord(key, stored)
	return stored, e.advanceHorizon(min(e.transaction.Clock().Earliest.UnixMilli(), key.issuedAtMs) - IdempotencyRetention.Milliseconds())
}

func newFailingHandler(err error) handler {
	return func(*execution, *Call) error { return err }
}

func (e *execution) reserveStoredReply(size int) error {
	if size > maxStoredReplySize {
		return newOversizedReplyError(size)
	}
	return e.reserveWriteSize(size)
}

func (e *execution) putIdempotencyRecord(key idempotencyKey, stored storedReply) {
	record := binary.AppendUvarint(e.writeBuffer[:0], key.fingerprint)
	version := uint64(max(e.reply.Version, resp.Version2))
	if stored.hasRoute {
		version |= routeFlag
	}
	record = append(appendGTID(binary.AppendUvarint(record, version|digestFlag), e.gtid), key.digest[:]...)
	if stored.hasRoute {
		record = appendRoute(record, stored.route)
	}
	record = append(record, stored.reply...)
	e.hasWritten = true
	e.transaction.PutElement(key.appendRecordKey(e.elementKeyBuffer[:0]), record)
}

func (e *execution) decodeRequest(record []byte, key idempotencyKey) (storedReply, error) {
	input := decoder{remaining: record}
	storedFingerprint, version, id := input.readUvarint(), input.readUvarint(), input.readGTID()
	hasSameDigest := true
	if version&digestFlag != 0 {
		input.remaining, hasSameDigest = bytes.CutPrefix(input.remaining, key.digest[:])
	}
	stored := storedReply{gtid: id, hasRoute: version&routeFlag != 0}
	if stored.hasRoute && hasSameDigest {
		stored.route = input.readRoute()
	}
	switch stored.reply = input.remaining; {
	case input.err != nil:
		return storedReply{}, input.err
	case storedFingerprint != key.fingerprint || !hasSameDigest:
		return storedReply{}, replyError("CONFLICT request_id was already used for another command")
	case len(stored.reply) == 0: // Format version 4 executes a write whose reply it cannot store.
		return storedReply{}, newReplyError("EXECUTED the request was executed at gtid=%s, but its reply was too large to store", id)
	case !stored.isError() && version&^(digestFlag|routeFlag) != uint64(max(e.reply.Version, resp.Version2)):
		stored.reply = nil
		return stored, newReplyError("EXECUTED the request was executed at gtid=%s, but its reply is in another protocol version", id)
	}
	return stored, e.checkReplySize()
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

func (e *execution) advanceHorizon(horizonMs int64) error {
	// A rollback empties the cache, and the horizon must never move back.
	if err := e.loadHorizon(); err != nil {
		return err
	}
	previousMs := e.primary.idempotencyHorizon
	if horizonMs < previousMs+horizonStep.Milliseconds() {
		return nil
	}
	e.transaction.DeleteElementRange(
		idempotencyKey{issuedAtMs: previousMs}.appendRecordKey(nil),
		idempotencyKey{issuedAtMs: horizonMs}.appendRecordKey(nil))
	e.transaction.PutElement(horizonKey, binary.AppendUvarint(nil, uint64(horizonMs)))
	e.primary.idempotencyHorizon = horizonMs
	return nil
}
