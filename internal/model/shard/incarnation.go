package shard

import "fmt"

// incarnationFormat holds a random number and a lineage. The incarnations of
// earlier releases and of restores have no lineage.
const incarnationFormat = "%016x-%04x-%d"

// lineage relates an incarnation to its predecessors: those that have a lineage
// have the same diskID and a lower startCount (E10).
type lineage struct {
	diskID     uint16
	startCount uint64
}

func parseLineage(incarnation string) (parsed lineage, found bool) {
	_, err := fmt.Sscanf(incarnation, incarnationFormat, new(uint64), &parsed.diskID, &parsed.startCount)
	return parsed, err == nil
}

// NewIncarnation names a process that starts with predecessors, oldest first.
func NewIncarnation(predecessors []Predecessor, random uint64) string {
	newest := lineage{diskID: uint16(random)}
	for _, predecessor := range predecessors {
		if parsed, found := parseLineage(predecessor.Incarnation); found {
			newest = parsed
		}
	}
	return fmt.Sprintf(incarnationFormat, random, newest.diskID, newest.startCount+1)
}

// MayPrecede reports whether the process of mark may have answered for p (E12). It cannot
// have if it ran on another disk, started no later, or never reached p's last epoch.
func (p Predecessor) MayPrecede(mark Mark) bool {
	if mark.Reached.Epoch < p.EndEpoch {
		return false
	}
	own, hasOwn := parseLineage(p.Incarnation)
	other, hasOther := parseLineage(mark.Incarnation)
	return !hasOwn || !hasOther || own.diskID == other.diskID && own.startCount < other.startCount
}
