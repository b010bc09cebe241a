package channel

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// Header identifies a Delivery, and its Receipt repeats it.
type Header struct {
	ID
	// SourceEpoch is the epoch of the primary that delivers, and Serial counts its deliveries.
	SourceEpoch gtid.Epoch
	Serial      uint64
	// Settled is a number up to which the source has committed the outcomes.
	Settled uint64
	// Time is the sender's hybrid clock, in Unix nanoseconds, when it sent the message.
	Time int64
}

// MaxDeliveryCount is the most entries in a Delivery.
const MaxDeliveryCount = 256

// Delivery offers committed entries to the destination. One without entries only asks for a Receipt.
type Delivery struct {
	Header
	// IsStopped says that the source does not know the ends to agree.
	IsStopped bool
	// DestinationEpoch is that of the last receipt that the source has settled.
	DestinationEpoch gtid.Epoch
	// CededSlots has those that splits have taken from the source. The new owner of such a payer asks for the decision, so the destination makes none.
	CededSlots hashslot.Ranges `cbor:",omitempty"`
	// HasAgreedEverywhere says that the source has CededSlots, and that all its channels have agreed since its last recovery.
	HasAgreedEverywhere bool `cbor:",omitempty"`
	// HeirRanges is valid with it, and has those that the destination, a child of the source, must apply.
	HeirRanges HeirRanges `cbor:",omitempty"`
	// KnownBlocked names the lists of blocked credits that the source has, and that the receipt may omit.
	KnownBlocked BlockedVersion `cbor:",omitzero"`
	// Previous is the position before Entries.
	Previous Position
	Entries  Entries
}

// Refuse returns the receipt of a delivery that has not committed, or may not have.
func (h Header) Refuse(cause string) Receipt { return Receipt{Header: h, Refusal: cause} }

// Receipt is the committed state of the destination's end after a Delivery.
type Receipt struct {
	Header
	// Refusal, unless empty, says why the other fields are not set.
	Refusal string
	// IsFenced says that the delivery was ignored, because a later epoch of the source has delivered, or an heir has entries that this end lacks.
	IsFenced bool
	// AwaitsSource says that the destination has StopImposedSplit, which only a delivery of this channel can end.
	AwaitsSource bool `cbor:",omitempty"`
	// IsDiskFull says that the destination refuses its clients' new data, so the source must debit no further payment to it.
	IsDiskFull bool `cbor:",omitempty"`
	Applied    Position
	// Rejected lists the rejections after Header.Settled. RejectionHash is Inbound.Rejections.
	Rejected      Rejections
	RejectionHash uint64
	// Blocked lists, in ascending order, the accepted entries whose amounts their accounts cannot take yet.
	Blocked []BlockedEntry
	// InheritedBlocked is the same for the other channels to this shard or its ancestors, if either end is the child of a split.
	InheritedBlocked []InheritedEntry `cbor:",omitempty"`
	// OmitsBlocked says that both lists are left out, because BlockedVersion is Delivery.KnownBlocked.
	BlockedVersion BlockedVersion `cbor:",omitzero"`
	OmitsBlocked   bool           `cbor:",omitempty"`
	// Splits holds the slots that the destination has given to each child, if a rejection has ReasonMoved.
	Splits map[int]hashslot.Ranges `cbor:",omitempty"`
	// HeirCredits has the ranges of the channels to the source that the destination has applied as its heir.
	HeirCredits HeirRanges `cbor:",omitempty"`
	// CreditedAt follows every other credit up to Applied.
	CreditedAt gtid.GTID
	// ReplayedAt is State.ReplayedAt if the delivery had no entries.
	ReplayedAt gtid.GTID `cbor:",omitzero"`
}

// BlockedEntry has the number and the Group of an entry.
type BlockedEntry struct{ Number, Group uint64 }

// InheritedEntry is a blocked entry of the channel ID.
type InheritedEntry struct {
	ID
	BlockedEntry
}

// IsBlocked reports whether Blocked lists the entry number.
func (r *Receipt) IsBlocked(number uint64) bool {
	_, isFound := slices.BinarySearchFunc(r.Blocked, number, func(entry BlockedEntry, number uint64) int { return cmp.Compare(entry.Number, number) })
	return isFound
}

// Reason is the status of a declined payment, as package command numbers it. 0 stands for acceptance.
type Reason uint8

// ReasonMoved declines no payment. A split has moved the payer or the payee, so another entry carries it on.
const ReasonMoved Reason = 0x80

// Rejection is the destination's refusal of the entry Number.
type Rejection struct {
	Number uint64 `json:"number"`
	Reason Reason `json:"reason"`
}

// ExtendHash returns the summary of the rejections that hash summarizes, and r.
func (r Rejection) ExtendHash(hash uint64) uint64 {
	var buffer [9]byte
	return xxh3.HashSeed(append(binary.BigEndian.AppendUint64(buffer[:0], r.Number), byte(r.Reason)), hash)
}

// Rejections is in ascending order of Number.
type Rejections []Rejection

// FindReason returns 0 unless the entry number is listed.
func (s Rejections) FindReason(number uint64) Reason {
	index, isFound := s.search(number)
	if !isFound {
		return 0
	}
	return s[index].Reason
}

// HasAnyIn reports whether some number in (after, last] is listed.
func (s Rejections) HasAnyIn(after, last uint64) bool {
	index, _ := s.search(after + 1)
	return index < len(s) && s[index].Number <= last
}

// SkipTo returns those after number.
func (s Rejections) SkipTo(number uint64) Rejections {
	index, _ := s.search(number + 1)
	return s[index:]
}

func (s Rejections) search(number uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, number, func(r Rejection, number uint64) int { return cmp.Compare(r.Number, number) })
}

// Batch is consecutive entries with their outcomes, from the journal of either end.
type Batch struct {
	Previous Position   `json:"previous"`
	Entries  Entries    `json:"entries"`
	Rejected Rejections `json:"rejected,omitempty"`
}

// SkipTo returns b without its entries up to number. Their rejections stay listed.
func (b Batch) SkipTo(number uint64) Batch {
	for entry, encoded := range b.Entries.List() {
		if b.Previous.Number >= number {
			break
		}
		b.Previous, b.Entries = b.Previous.Advance(entry, encoded), b.Entries[len(encoded):]
	}
	return b
}

// GetEnd returns the position after the entries.
func (b Batch) GetEnd() Position { return b.SkipTo(math.MaxUint64).Previous }

// CutAfter returns b without its entries after number, and the position at which it then ends.
func (b Batch) CutAfter(number uint64) (Batch, Position) {
	rest := b.SkipTo(number)
	b.Entries = b.Entries[:len(b.Entries)-len(rest.Entries)]
	return b, rest.Previous
}
