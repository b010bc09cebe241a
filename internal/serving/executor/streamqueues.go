package executor

import (
	"cmp"
	"slices"
)

// deferredGroup is a group in a streamQueues.
type deferredGroup struct {
	*Group
	// serial is the order of arrival. isLargeWrite is the result of IsLargeWrite at that time.
	serial       uint64
	isLargeWrite bool
}

// streamQueues holds groups in the order of their streams. Its operations take no time for the groups behind each stream's first.
type streamQueues struct {
	// groups has the first group of each stream, oldest first, and followers the others.
	groups     []deferredGroup
	followers  map[*Stream][]deferredGroup
	lastSerial uint64
	// cheapCount counts the groups that are not expensive, and largeWriteCount the large writes among groups and followers.
	cheapCount, largeWriteCount int
}

func (q *streamQueues) addLast(group *Group) {
	q.lastSerial++
	added := deferredGroup{group, q.lastSerial, group.IsLargeWrite()}
	if q.count(added, 1); group.Stream.deferredCount == 1 {
		q.insertHead(added)
		return
	}
	if q.followers == nil {
		q.followers = map[*Stream][]deferredGroup{}
	}
	q.followers[group.Stream] = append(q.followers[group.Stream], added)
}

// restore undoes remove.
func (q *streamQueues) restore(removed deferredGroup) {
	removed.isLargeWrite = removed.IsLargeWrite()
	if index := slices.IndexFunc(q.groups, func(head deferredGroup) bool { return head.Stream == removed.Stream }); index >= 0 {
		q.followers[removed.Stream] = slices.Insert(q.followers[removed.Stream], 0, q.removeHead(index))
	}
	q.count(removed, 1)
	q.insertHead(removed)
}

func (q *streamQueues) remove(index int) deferredGroup {
	removed := q.removeHead(index)
	q.count(removed, -1)
	if followers := q.followers[removed.Stream]; len(followers) > 0 {
		q.insertHead(followers[0])
		if followers[0], q.followers[removed.Stream] = (deferredGroup{}), followers[1:]; len(followers) == 1 {
			delete(q.followers, removed.Stream)
		}
	}
	return removed
}

// removeAll returns the groups, oldest first.
func (q *streamQueues) removeAll() (groups []*Group) {
	for len(q.groups) > 0 {
		groups = append(groups, q.remove(0).Group)
	}
	return groups
}

func (q *streamQueues) count(counted deferredGroup, sign int) {
	if counted.Stream.deferredCount += sign; counted.isLargeWrite {
		q.largeWriteCount += sign
	}
}

func (q *streamQueues) insertHead(head deferredGroup) {
	index, _ := slices.BinarySearchFunc(q.groups, head, func(a, b deferredGroup) int { return cmp.Compare(a.serial, b.serial) })
	if q.groups = slices.Insert(q.groups, index, head); !head.isExpensive() {
		q.cheapCount++
	}
}

func (q *streamQueues) removeHead(index int) deferredGroup {
	head := q.groups[index]
	if q.groups = slices.Delete(q.groups, index, index+1); !head.isExpensive() {
		q.cheapCount--
	}
	return head
}
