package command

import (
	"example.com/cascade/internal/model/channel"
)

// A lookup of an element costs many times that of a key, and most of all if the element is absent. A
// primary therefore answers the lookups of a usual settlement from memory. The elements stay authoritative.

const (
	// The ids of consecutive transactions' groups are consecutive, so a group stays cached for groupCacheCapacity transactions.
	groupCacheCapacity  = 1 << 17
	maxCachedGroupCount = 1 << 14
	maxCachedLegsSize   = 1 << 10
	maxSpareGroupCount  = 1 << 10
)

// cachedGroup holds the elements of a group that this primary has started.
type cachedGroup struct {
	group    uint64
	progress []byte
	// legs has every leg from index 0 on, or is empty if they have changed since the start.
	legs channel.Entries
}

// groupCache is indexed by the remainder of a group's id. A newer group replaces an older one, so those of a stuck channel cannot keep it full.
type groupCache map[uint64]*cachedGroup

// findCachedGroup returns nil if group is not cached. The transaction may change the result.
func (e *execution) findCachedGroup(group uint64) *cachedGroup {
	if e.primary == nil {
		return nil
	}
	cached := e.primary.groups[group%groupCacheCapacity]
	if cached == nil || cached.group != group {
		return nil
	}
	e.hasUsedCaches = true
	return cached
}

// cacheGroup follows the writes that start group.
func (e *execution) cacheGroup(group uint64, progress groupProgress, legs []channel.Entry, legsSize int) {
	if legsSize > maxCachedLegsSize || len(e.primary.groups) >= maxCachedGroupCount && e.primary.groups[group%groupCacheCapacity] == nil {
		return
	}
	cached := e.groupBuffers.takeSpare()
	cached.group, cached.progress, cached.legs = group, progress.append(cached.progress[:0]), cached.legs[:0]
	for index := range legs {
		cached.legs = legs[index].Append(cached.legs)
	}
	if e.primary.groups == nil {
		e.primary.groups = groupCache{}
	}
	e.primary.groups[group%groupCacheCapacity], e.hasUsedCaches = cached, true
}

func (e *execution) evictLegs(group uint64) {
	if cached := e.findCachedGroup(group); cached != nil {
		cached.legs = cached.legs[:0]
	}
}

func (e *execution) evictGroup(group uint64) {
	if cached := e.findCachedGroup(group); cached != nil {
		delete(e.primary.groups, group%groupCacheCapacity)
		if buffers := &e.groupBuffers; len(buffers.spares) < maxSpareGroupCount {
			buffers.spares = append(buffers.spares, cached)
		}
	}
}

// groupBuffers is the memory that the usual steps of groups reuse.
type groupBuffers struct {
	collector legCollector
	// progress is that of readSettledGroup, and legs, encodedLegs and packedLegs are those of a release.
	progress                groupProgress
	legs                    [4]heldLeg
	encodedLegs, packedLegs [maxCachedLegsSize]byte
	// currency is that of the last leg. It is replaced, and never changed.
	currency []byte
	// spares are evicted groups. Only the start of a group reuses one, and that transaction reads no other's legs.
	spares []*cachedGroup
}

func (b *groupBuffers) takeSpare() *cachedGroup {
	last := len(b.spares) - 1
	if last < 0 {
		return new(cachedGroup)
	}
	spare := b.spares[last]
	b.spares = b.spares[:last]
	return spare
}

// presence says whether a rare kind of element exists. Whatever writes one sets it to mayBePresent, which lasts for the epoch.
type presence uint8

const (
	presenceUnknown presence = iota
	knownAbsent
	mayBePresent
)

// getRareElement is GetElement for a key of the kind that state describes. state is nil on a replica.
func (e *execution) getRareElement(state *presence, key []byte) (value []byte, found bool, err error) {
	if state != nil && *state == presenceUnknown {
		err := e.reader.IterateElements(key[:1], []byte{key[0] + 1}, false, func(key, _ []byte) bool {
			found = key[0] != prefixVoid || [8]byte(key[1+channelIDSize:]) != [8]byte{} // That of newLastResentKey is no mark.
			return !found
		})
		if err != nil {
			return nil, false, err
		}
		if *state = knownAbsent; found {
			*state = mayBePresent
		}
	}
	if state != nil && *state == knownAbsent {
		return nil, false, nil
	}
	return e.reader.GetElement(key, nil)
}
