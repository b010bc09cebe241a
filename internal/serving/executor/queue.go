package executor

import "slices"

// maxStepChannelCost is the number of channel calls and their keys after which a step turns to the clients. A request causes about
// one credit, so a saturated shard finishes payments faster than it accepts them, and the backlog of an outage stops no client.
const maxStepChannelCost = 4 * maxStepRequests

// groupQueue holds groups in the order of their submission.
type groupQueue []*Group

func (q *groupQueue) remove(index int) *Group {
	groups := *q
	group := groups[index]
	copy(groups[1:], groups[:index])
	if groups[0] = nil; len(groups) == 1 {
		*q = groups[:0]
	} else {
		*q = groups[1:]
	}
	return group
}

// groupQueues holds the groups that wait for execution. Those of one stream are all in the same queue.
type groupQueues struct {
	// channels has the deliveries, settlements and other steps of payments that are already debited.
	// They run first, and no overload refuses them: their senders bound their number, and would only repeat them.
	channels groupQueue
	requests groupQueue
}

func (q *groupQueues) isEmpty() bool { return len(q.channels) == 0 && len(q.requests) == 0 }

func (q *groupQueues) listAll() []*Group { return slices.Concat(q.channels, q.requests) }

func (q *groupQueues) addLast(groups []*Group) {
	for _, group := range groups {
		if group.isChannelCall() {
			q.channels = append(q.channels, group)
		} else {
			q.requests = append(q.requests, group)
		}
	}
}

// addFirst takes groups that have to be executed again.
func (q *groupQueues) addFirst(groups []*Group) {
	later := q.listAll()
	*q = groupQueues{}
	q.addLast(groups)
	q.addLast(later)
}

func (g *Group) isChannelCall() bool {
	return g.Len() == 1 && g.requests[0].call.GetChannelResult() != nil
}

// getStepCost returns the part of maxStepRequests or maxStepChannelCost that the group takes.
func (g *Group) getStepCost() int {
	if g.isChannelCall() {
		return 1 + len(g.prefetched)
	}
	return g.Len()
}
