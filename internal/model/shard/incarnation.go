package shard

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// incarnationFormat holds a random number and a lineage. The incarnations of
// earlier releases and of restores have no lineage.
const incarnationFormat = "%016x-%04x-%d"

// ancestryFormat follows it, except in the incarnations of earlier releases, which ignore it.
const ancestryFormat = "-%016x"

// lineage relates an incarnation to its predecessors: those that have a lineage
// have the same diskID and a lower startCount (D8).
type lineage struct {
	diskID     uint16
	startCount uint64
	// ancestry holds hashIncarnation of the last eight starts before this one, the latest in
	// the lowest byte, or 0 for an unknown one. A rollback reuses start counts, but not these.
	ancestry uint64
}

func hashIncarnation(incarnation string) uint8 {
	return uint8(crc32.ChecksumIEEE([]byte(incarnation))%255 + 1)
}

func parseLineage(incarnation string) (parsed lineage, found bool) {
	count, _ := fmt.Sscanf(incarnation, incarnationFormat+ancestryFormat, new(uint64), &parsed.diskID, &parsed.startCount, &parsed.ancestry)
	return parsed, count >= 3
}

// NewIncarnation names a process that starts with predecessors, oldest first.
func NewIncarnation(predecessors []Predecessor, random uint64) string {
	newest := lineage{diskID: uint16(random)}
	for _, predecessor := range predecessors {
		if parsed, found := parseLineage(predecessor.Incarnation); found {
			newest = parsed
			newest.ancestry = parsed.ancestry<<8 | uint64(hashIncarnation(predecessor.Incarnation))
		}
	}
	return fmt.Sprintf(incarnationFormat+ancestryFormat, random, newest.diskID, newest.startCount+1, newest.ancestry)
}

// SharesDiskWith reports whether the names show that the process of mark ran on p's disk.
func (p Predecessor) SharesDiskWith(mark Mark) bool {
	own, hasOwn := parseLineage(p.Incarnation)
	other, hasOther := parseLineage(mark.Incarnation)
	return p.Incarnation == mark.Incarnation || hasOwn && hasOther && own.diskID == other.diskID
}

// MayPrecede reports whether the process of mark may have answered for p (D10). It cannot
// have if it ran on another disk, started no later, descends from another start, or never reached p's last epoch.
func (p Predecessor) MayPrecede(mark Mark) bool {
	if mark.Reached.Epoch < p.EndEpoch {
		return false
	}
	own, hasOwn := parseLineage(p.Incarnation)
	other, hasOther := parseLineage(mark.Incarnation)
	if !hasOwn || !hasOther {
		return true
	}
	if own.diskID != other.diskID || own.startCount >= other.startCount {
		return false
	}
	ancestor := uint8(other.ancestry >> (8 * min(other.startCount-own.startCount-1, 8)))
	return ancestor == 0 || ancestor == hashIncarnation(p.Incarnation)
}

// locationSeparator precedes the location at the end of an incarnation. Releases up to 0.5.0 write none, and ignore it.
const locationSeparator = "@"

// Location identifies a machine and an address on it. Two processes with one Location cannot run at once (S5).
// It is empty if the machine is unknown.
type Location string

// NewLocation returns the Location of a node that listens at address on machineID.
func NewLocation(machineID, address string) Location {
	if machineID == "" {
		return ""
	}
	return Location(fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(machineID+" "+address))))
}

// NewIncarnation is the function of that name for a process at l.
func (l Location) NewIncarnation(predecessors []Predecessor, random uint64) string {
	return strings.TrimSuffix(NewIncarnation(predecessors, random)+locationSeparator+string(l), locationSeparator)
}

// HasHosted reports whether incarnation is known to have run at l.
func (l Location) HasHosted(incarnation string) bool {
	return l != "" && strings.HasSuffix(incarnation, locationSeparator+string(l))
}
