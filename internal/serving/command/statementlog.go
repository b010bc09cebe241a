package command

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"

	"example.com/cascade/internal/model/shardclock"
)

// An account's statement is a series of lines. The newest are in the account's own value, as its tail. A full
// tail becomes a page, which is a record and so expires as payments do, without a write. A page's key holds
// its number and its time, so a reference to a page is only that time.
//
// The pages form binomial trees: page n refers to the pages n-1, n-2, n-4, ... that are above n with its lowest bit
// cleared, and the account refers to one root for each bit of its page count. Any page is thus at most log2(count)
// reads away, a write reads nothing, and every reference points to an older page, which expires first.
//
//	line:    uvarint (milliseconds since the previous line << 3 | lineKind), varint amount, then the payment_key of a reference
//	page:    reservedPrefix, 'p', account, UUIDv7 of (time, position) -> kindStatement, 0, GTID, balance, references, lines
//	details: reservedPrefix, 'l', account, UUIDv7 of (time, position) -> kindStatement, 0, GTID, payment_key, counterparty, memo bytes
//	position: page number << 8 | the line's offset in that page

// maxTailSize keeps two usual accounts within one set of storage's cache. journal/statements.md compares other sizes.
const maxTailSize = 64

const (
	positionOffsetBits = 8
	uuidTextSize       = 36
	uuidSize           = 16
)

type lineKind uint8

const (
	// lineReference names a payment record in the account's slot, which has the counterparty and the memo.
	lineReference lineKind = iota
	// These two are the same, with the UUID or the 32 hexadecimal digits that end the key as 16 bytes.
	lineUUIDReference
	lineHexReference
	// lineDetached has a record of details, because a split may take the payment's record to another shard.
	lineDetached

	// lineCopyFlag marks a reference to the copy of an imported payment's record.
	lineCopyFlag lineKind = 4
	// lineOpening is a balance that a conversion or an import has set. Nothing is known of the time just before it.
	lineOpening = lineDetached | lineCopyFlag

	lineKindBits = 3
)

func (k lineKind) isReference() bool { return k&^lineCopyFlag <= lineHexReference }

// statementHead is the part of a statement that is in the account.
type statementHead struct {
	lastTimeMs int64
	pageCount  uint64
	// roots holds the times of the root pages, oldest first, as varint differences.
	roots, tail []byte
	// The clock was last set back to stepTimeMs after the page stepPage. No earlier line counts as later than that.
	stepPage   uint64
	stepTimeMs int64
}

// lineDetails is what a line shows of its payment.
type lineDetails struct{ paymentKey, counterparty, memo []byte }

// addLine adds amount to the balance of target, and returns the position of its line. The ledger's clock must be loaded.
func (e *execution) addLine(key []byte, target *account, kind lineKind, amount int64, paymentKey []byte) (position uint64) {
	head, timeMs := &target.statement, e.getLineTime()
	if target.flags&flagImported != 0 {
		e.finishImport(key, target)
	}
	// Times never decrease, so that BALANCE AT can search them. One wrong clock must not fix them for long, though.
	if head.lastTimeMs-timeMs > shardclock.MaxHybridLead.Milliseconds() {
		e.putPage(key, target)
		head.stepPage, head.stepTimeMs, head.lastTimeMs = head.pageCount, timeMs, timeMs
	}
	return e.addLineAt(key, target, kind, amount, paymentKey, max(timeMs, head.lastTimeMs))
}

func (e *execution) addLineAt(key []byte, target *account, kind lineKind, amount int64, paymentKey []byte, timeMs int64) (position uint64) {
	head := &target.statement
	position = (head.pageCount+1)<<positionOffsetBits | uint64(len(head.tail))
	var elapsedMs int64
	if len(head.tail) > 0 {
		elapsedMs = timeMs - head.lastTimeMs
	}
	var uuid [uuidSize]byte
	packing := lineReference
	if kind.isReference() {
		packing, paymentKey = packID(&uuid, paymentKey)
	}
	tail := binary.AppendVarint(binary.AppendUvarint(append(e.tailBuffer[:0], head.tail...), uint64(elapsedMs)<<lineKindBits|uint64(kind|packing)), amount)
	if kind.isReference() {
		tail = appendAccount(tail, paymentKey, key)
	}
	if packing != lineReference {
		tail = append(tail, uuid[:]...)
	}
	e.tailBuffer, head.tail, head.lastTimeMs = tail, tail, timeMs
	if target.balance += amount; len(tail) > maxTailSize {
		e.putPage(key, target)
	}
	return position
}

// putPage moves the tail, if there is one, to a page.
func (e *execution) putPage(key []byte, target *account) {
	head := &target.statement
	if len(head.tail) == 0 {
		return
	}
	var rootBuffer [24]int64
	roots := appendRootTimes(rootBuffer[:0], head.roots)
	head.pageCount++
	keptCount := max(len(roots)-bits.TrailingZeros64(head.pageCount), 0)
	value := binary.AppendVarint(e.startStatementRecord(), target.balance)
	for _, childTimeMs := range roots[keptCount:] {
		value = binary.AppendVarint(value, head.lastTimeMs-childTimeMs)
	}
	e.putStatementRecord(reservedPage, key, head.pageCount<<positionOffsetBits, head.lastTimeMs, append(value, head.tail...))
	e.rootsBuffer = e.rootsBuffer[:0]
	previousMs := int64(0)
	for _, timeMs := range append(roots[:keptCount], head.lastTimeMs) {
		e.rootsBuffer, previousMs = binary.AppendVarint(e.rootsBuffer, timeMs-previousMs), timeMs
	}
	head.roots, head.tail = e.rootsBuffer, nil
}

func appendRootTimes(times []int64, encoded []byte) []int64 {
	timeMs := int64(0)
	for input := (decoder{remaining: encoded}); len(input.remaining) > 0; {
		timeMs += input.readVarint()
		times = append(times, timeMs)
	}
	return times
}

func (e *execution) putLineDetails(key []byte, position uint64, timeMs int64, details lineDetails) {
	value := appendAccount(appendBytes(e.startStatementRecord(), details.paymentKey), details.counterparty, details.paymentKey)
	e.reservedSize += len(details.memo)
	e.putStatementRecord(reservedLine, key, position, timeMs, append(value, details.memo...))
}

// startStatementRecord returns the start that writeset.DecodeRecordSequence expects.
func (e *execution) startStatementRecord() []byte {
	return appendGTID(append(e.startValue(kindStatement), 0), e.gtid)
}

func (e *execution) putStatementRecord(kind byte, key []byte, position uint64, timeMs int64, value []byte) {
	recordKey := appendStatementKey(e.elementKeyBuffer[:0], kind, key, position, timeMs)
	if e.hasWritten = true; !e.primary.RequiresTimedKeys {
		e.transaction.PutRecord(recordKey, value)
	} else if timeMs >= int64(e.transaction.Horizons().Time) { // A page that ends with the gap of an old import may have expired.
		e.transaction.PutTimedRecord(recordKey, value)
	}
}

func appendStatementKey(buffer []byte, kind byte, key []byte, position uint64, timeMs int64) []byte {
	var uuid [uuidSize]byte
	binary.BigEndian.PutUint64(uuid[:], uint64(timeMs)<<16|0x7000)
	binary.BigEndian.PutUint64(uuid[8:], 1<<63|position)
	return appendUUID(append(append(append(buffer, reservedPrefix...), kind), key...), uuid[:])
}

// uuidGroupSizes holds the number of bytes between the hyphens of a UUID.
var uuidGroupSizes = [...]int{4, 2, 2, 2, 6}

func appendUUID(buffer, uuid []byte) []byte {
	buffer = slices.Grow(buffer, uuidTextSize+1)
	for _, size := range uuidGroupSizes {
		buffer, uuid = append(hex.AppendEncode(buffer, uuid[:size]), '-'), uuid[size:]
	}
	return buffer[:len(buffer)-1]
}

// packID sets id to the bytes whose text ends key, if there are any, and returns the kind of that text and what precedes it.
func packID(id *[uuidSize]byte, key []byte) (kind lineKind, prefix []byte) {
	offsets, text := &hexDigitOffsets, key[max(len(key)-2*uuidSize, 0):]
	if kind = lineHexReference; len(key) >= uuidTextSize && text[4] == '-' && text[9] == '-' && text[14] == '-' && text[19] == '-' {
		kind, offsets, text = lineUUIDReference, &uuidDigitOffsets, key[len(key)-uuidTextSize:]
	}
	if len(text) < 2*uuidSize {
		return lineReference, key
	}
	var allDigits byte
	for index, offset := range offsets {
		high, low := lowerHexValues[text[offset]], lowerHexValues[text[offset+1]]
		id[index], allDigits = high<<4|low, allDigits|high|low
	}
	if allDigits > 0xf {
		return lineReference, key
	}
	return kind, key[:len(key)-len(text)]
}

// These hold the offset of each byte's two digits.
var (
	uuidDigitOffsets = [uuidSize]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}
	hexDigitOffsets  = [uuidSize]uint8{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30}
)

// lowerHexValues holds the value of each lower-case hexadecimal digit, and 0xff for other bytes.
var lowerHexValues = func() (values [256]byte) {
	for character := range values {
		values[character] = byte(slices.Index([]byte("0123456789abcdef"), byte(character)))
	}
	return values
}()
