package channel

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"

	"github.com/zeebo/xxh3"
)

// Kind says what an entry asks of the destination.
type Kind uint8

const (
	// KindCredit moves Amount, unless the destination rejects it.
	KindCredit Kind = iota + 1
	// KindPromise asks whether To could take Amount, and moves nothing.
	KindPromise
	// KindPromisedCredit moves Amount, and cannot be rejected.
	KindPromisedCredit
)

// Entry is one step of the payment Key. With uvarint integers, and a size before each field of bytes:
//
//	entry: kind (1 byte), origin's source and number (only with takeoverFlag), group, amount, key, from, to, currency, hold, memo, legs
type Entry struct {
	Kind Kind
	// Group identifies the request if the payment is one of several legs, and is otherwise 0.
	Group               uint64
	Amount              int64
	Key, From, To, Memo []byte
	// Currency is empty if From is a plain balance. Hold is the hold_key of a CAPTURE.
	Currency, Hold []byte
	// Legs is set in a promised credit. It has all legs of the group, in case the source loses them. Read it with UnpackLegs.
	Legs Entries
	// Origin is zero unless the entry is a takeover.
	Origin Origin
}

// Origin names the entry, in a channel to the same destination, that first carried a payment whose payer a split has moved since.
type Origin struct {
	Source int
	Number uint64
}

// takeoverFlag is set in the encoded kind of a takeover.
const takeoverFlag = 0x80

// IsTakeover reports whether the entry asks for the outcome of its Origin, which the destination decides now unless it has.
func (e *Entry) IsTakeover() bool { return e.Origin.Number != 0 }

// ErrMalformed marks bytes that are no series of entries.
var ErrMalformed = errors.New("decode channel entry: a field is truncated or out of range")

// ErrJournalExpired means that payment_retention has removed a batch.
var ErrJournalExpired = errors.New("the channel's journal has expired")

// Append appends the encoding of e to buffer.
func (e *Entry) Append(buffer []byte) []byte {
	if buffer = append(buffer, byte(e.Kind)); e.IsTakeover() {
		buffer[len(buffer)-1] |= takeoverFlag
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Origin.Source)), e.Origin.Number)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.Group), uint64(e.Amount))
	for _, field := range [...][]byte{e.Key, e.From, e.To, e.Currency, e.Hold, e.Memo, e.Legs} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
	}
	return buffer
}

// Decode sets e to the entry that starts encoded, to which it then refers. It returns that entry's size, or 0 if it is malformed.
func (e *Entry) Decode(encoded []byte) (size int) {
	if len(encoded) == 0 {
		return 0
	}
	var source, amount uint64
	integers := []*uint64{&source, &e.Origin.Number, &e.Group, &amount}
	if e.Kind, e.Origin.Number, size = Kind(encoded[0]&^takeoverFlag), 0, 1; encoded[0]&takeoverFlag == 0 {
		integers = integers[2:]
	}
	for _, integer := range integers {
		value, valueSize := binary.Uvarint(encoded[size:])
		if valueSize <= 0 {
			return 0
		}
		*integer, size = value, size+valueSize
	}
	if e.Kind < KindCredit || e.Kind > KindPromisedCredit || amount == 0 || amount > math.MaxInt64 || source > math.MaxUint16 || e.IsTakeover() != (encoded[0]&takeoverFlag != 0) {
		return 0
	}
	e.Origin.Source, e.Amount = int(source), int64(amount)
	for _, field := range [...]*[]byte{&e.Key, &e.From, &e.To, &e.Currency, &e.Hold, &e.Memo, (*[]byte)(&e.Legs)} {
		length, lengthSize := binary.Uvarint(encoded[size:])
		if size += lengthSize; lengthSize <= 0 || length > uint64(len(encoded)-size) {
			return 0
		}
		*field, size = encoded[size:size+int(length):size+int(length)], size+int(length)
	}
	return size
}

// GetMovedAmount returns what the entry adds to Position.Total. The amount of a takeover is in the total of its Origin.
func (e *Entry) GetMovedAmount() uint64 {
	if e.Kind == KindPromise || e.IsTakeover() {
		return 0
	}
	return uint64(e.Amount)
}

// Advance returns the position after entry, whose encoding is encoded. It does not depend on Memo and Legs.
func (p Position) Advance(entry *Entry, encoded []byte) Position {
	var prefix [binary.MaxVarintLen64]byte
	getFieldSize := func(field []byte) int { return len(field) + binary.PutUvarint(prefix[:], uint64(len(field))) }
	hashed := encoded[:len(encoded)-getFieldSize(entry.Memo)-getFieldSize(entry.Legs)]
	return Position{p.Number + 1, xxh3.HashSeed(hashed, p.Hash), p.Total + entry.GetMovedAmount(), p.Size + uint64(len(hashed))}
}

// Entries is the concatenated encodings of consecutive entries.
type Entries []byte

// List yields each entry and its encoding, up to the first malformed one. The Entry is reused.
func (s Entries) List() iter.Seq2[*Entry, []byte] {
	return func(yield func(*Entry, []byte) bool) {
		var entry Entry
		for size := entry.Decode(s); size > 0 && yield(&entry, s[:size]); size = entry.Decode(s) {
			s = s[size:]
		}
	}
}

// Check returns ErrMalformed unless List yields all of s.
func (s Entries) Check() error {
	size := 0
	for _, encoded := range s.List() {
		size += len(encoded)
	}
	if size != len(s) {
		return ErrMalformed
	}
	return nil
}

// Queued is an entry in its source's outbox.
type Queued struct {
	Destination int
	// Position includes the entry.
	Position Position
	Encoded  []byte
}

// GetKind returns the kind of the entry.
func (q *Queued) GetKind() Kind { return Kind(q.Encoded[0] &^ takeoverFlag) }
