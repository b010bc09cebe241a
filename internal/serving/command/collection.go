package command

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
)

// The first byte of an element key names the layout of the rest. Storage reserves 0xfe.
const (
	prefixCollection byte = iota + 1
	prefixIdempotencyRecord
	prefixIdempotencyHorizon
	prefixOccupiedKey
	prefixOccupiedKeyFilter

	prefixSession      byte = 0x10
	prefixSessionReply byte = 0x11
	prefixFence        byte = 0x12

	prefixOutbound      byte = 0x13
	prefixInbound       byte = 0x14
	prefixChunk         byte = 0x15
	prefixRejection     byte = 0x16
	prefixHeld          byte = 0x17
	prefixBlocked       byte = 0x18
	prefixGroup         byte = 0x19
	prefixLeg           byte = 0x1a
	prefixWaitingGroup  byte = 0x1b
	prefixDisplaced     byte = 0x1c
	prefixMoved         byte = 0x1d
	prefixBlockedRoute  byte = 0x1e
	prefixBlockedLeg    byte = 0x1f
	prefixGroupAge      byte = 0x20
	prefixBlockedCredit byte = 0x21
	prefixTaken         byte = 0x22
	prefixVoid          byte = 0x23
	prefixReplay        byte = 0x24
	prefixHeirRange     byte = 0x25
	prefixRepairNote    byte = 0x26

	prefixLedgerClock byte = 0x30
	prefixHoldBucket  byte = 0x31
	prefixBusyAccount byte = 0x32
	prefixImportBlock byte = 0x33

	prefixCleanup byte = 0x40
)

// The byte after a collection's id selects one of its indexes.
const (
	// indexByMember: 4-byte hash of the member, member -> field value or score.
	// The hash gives HSCAN and ZSCAN a stateless integer cursor.
	indexByMember byte = iota
	// indexByScore: score, member -> empty. Only sorted sets have it.
	indexByScore
	indexEnd
)

const (
	collectionIDSize     = 12
	collectionHeaderSize = collectionIDSize + 8
	indexPrefixSize      = 1 + collectionIDSize + 1
	memberHashSize       = 4
)

// collection is the header of a hash or sorted set, stored under its key as id,
// count and, for a sorted set, bounds. Each member is an element of its own, so
// the cost of a write does not depend on the count.
//
// The id is the sequence of the creating transaction and a counter within that
// transaction. It is never reused, so a new collection cannot see the elements
// of a deleted one, even before their deletion is applied.
type collection struct {
	key   []byte
	kind  valueKind
	id    [collectionIDSize]byte
	count int64
	// storedCount is count as loaded. It is 0 if the key is absent.
	storedCount int64
	isModified  bool

	bounds scoreBounds
	// isFirstRemoved and isLastRemoved mark the bounds that saveCollection must narrow.
	isFirstRemoved, isLastRemoved bool
}

// openCollection treats an absent key as an empty collection.
func openCollection(key []byte, value storedValue, kind valueKind) (*collection, error) {
	c, headerSize := &collection{key: key, kind: kind}, collectionHeaderSize
	if kind == kindSortedSet {
		headerSize += 2 * boundSize
	}
	switch {
	case value.kind == kindAbsent:
		return c, nil
	case value.kind != kind:
		return nil, errWrongType
	case len(value.payload) != headerSize:
		return nil, fmt.Errorf("decode collection header: size=%d, expected %d", len(value.payload), headerSize)
	}
	c.id = [collectionIDSize]byte(value.payload)
	c.count = int64(binary.BigEndian.Uint64(value.payload[collectionIDSize:]))
	if bounds := value.payload[collectionHeaderSize:]; kind == kindSortedSet {
		c.bounds = scoreBounds{bound(bounds), bound(bounds[boundSize:])}
	}
	c.storedCount = c.count
	return c, nil
}

func (c *collection) hasID() bool { return c.id != [collectionIDSize]byte{} }

func (c *collection) appendIndexPrefix(buffer []byte, index byte) []byte {
	return append(append(append(buffer, prefixCollection), c.id[:]...), index)
}

func (c *collection) appendMemberKey(buffer, member []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(c.appendIndexPrefix(buffer, indexByMember), uint32(xxh3.Hash(member)))
	return append(buffer, member...)
}

func checkMemberSize(member []byte) error {
	if len(member) > MaxMemberSize {
		return newReplyError("ERR member_size=%d exceeds the limit of %d bytes", len(member), MaxMemberSize)
	}
	return nil
}

// getMember returns a value that is valid until the next storage call.
func (e *execution) getMember(c *collection, member []byte) (value []byte, found bool, err error) {
	if c.count == 0 || len(member) > MaxMemberSize {
		return nil, false, nil
	}
	return e.reader.GetElement(c.appendMemberKey(e.elementKeyBuffer[:0], member), e.readBuffer[:0])
}

// putMember must be followed by saveCollection.
func (e *execution) putMember(c *collection, member, value []byte, exists bool) {
	if !c.hasID() {
		binary.BigEndian.PutUint64(c.id[:], uint64(e.gtid.Sequence))
		binary.BigEndian.PutUint32(c.id[8:], e.collectionCount)
		e.collectionCount++
	}
	if !exists {
		c.count++
	}
	c.isModified = true
	e.transaction.PutElement(c.appendMemberKey(e.elementKeyBuffer[:0], member), value)
}

// deleteMember deletes a member that exists. It must be followed by saveCollection.
func (e *execution) deleteMember(c *collection, member []byte) {
	c.count--
	c.isModified = true
	e.transaction.DeleteElement(c.appendMemberKey(e.elementKeyBuffer[:0], member))
}

// saveCollection updates the header, and deletes the key of an empty collection.
func (e *execution) saveCollection(c *collection) error {
	if !c.isModified {
		return nil
	}
	if c.count == 0 {
		e.deleteKey(c.key)
		return nil
	}
	if err := e.narrowBounds(c); err != nil {
		return err
	}
	// Even an unchanged header is written: only it tells the change feed the members' key.
	header := binary.BigEndian.AppendUint64(append(e.startValue(c.kind), c.id[:]...), uint64(c.count))
	if c.kind == kindSortedSet {
		header = append(append(header, c.bounds.first[:]...), c.bounds.last[:]...)
	}
	e.putValue(c.key, header)
	return nil
}

// deleteElements deletes the elements of value, if it is a collection, in constant time.
func (e *execution) deleteElements(value storedValue) error {
	if !value.kind.isCollection() {
		return nil
	}
	c, err := openCollection(nil, value, value.kind)
	if err != nil {
		return err
	}
	e.transaction.DeleteElementRange(c.appendIndexPrefix(nil, indexByMember), c.appendIndexPrefix(nil, indexEnd))
	return nil
}

// iterateMembers visits the members whose hash is at least firstHash, in hash order.
func (e *execution) iterateMembers(c *collection, firstHash uint64, visit func(hash uint64, member, value []byte) bool) error {
	if c.count == 0 || firstHash > math.MaxUint32 {
		return nil
	}
	lower := binary.BigEndian.AppendUint32(c.appendIndexPrefix(nil, indexByMember), uint32(firstHash))
	return e.iterateElements(lower, c.appendIndexPrefix(nil, indexByScore), ascending, func(key, value []byte) bool {
		key = key[indexPrefixSize:]
		return visit(uint64(binary.BigEndian.Uint32(key)), key[memberHashSize:], value)
	})
}

type sortOrder bool

const (
	ascending  sortOrder = false
	descending sortOrder = true
)

var errTooManyElements = newReplyError("ERR the request visits more than the limit of %d elements; "+
	"use a narrower range, LIMIT, HSCAN or ZSCAN", MaxVisitedElementCount)

// iterateElements enforces the limits on visited elements and reply size.
func (e *execution) iterateElements(lower, upper []byte, order sortOrder, visit func(key, value []byte) bool) error {
	var limitErr error
	err := e.reader.IterateElements(lower, upper, order == descending, func(key, value []byte) bool {
		if e.visitedCount += 1 + len(value)/visitedElementSize; e.visitedCount > MaxVisitedElementCount {
			limitErr = errTooManyElements
		} else {
			limitErr = e.checkReplySize()
		}
		return limitErr == nil && visit(key, value)
	})
	if err != nil {
		return err
	}
	return limitErr
}

// removeMembers deletes those of members that exist, and replies with their number.
func (e *execution) removeMembers(c *collection, members [][]byte) error {
	for _, member := range members {
		value, exists, err := e.getMember(c, member)
		switch {
		case err != nil:
			return err
		case exists && c.kind == kindSortedSet:
			e.deleteScoredMember(c, scoredMember{member: member, score: decodeScore(value)})
		case exists:
			e.deleteMember(c, member)
		}
	}
	e.reply.WriteInteger(c.storedCount - c.count)
	return e.saveCollection(c)
}
