//go:build faults

package mixed_test

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

type outcome int

const (
	outcomeUnknown outcome = iota
	outcomeRefused
	outcomeAnswered
)

// operation is one command or one transaction.
type operation struct {
	// id is empty for a read.
	id       string
	commands [][]string

	sentAt, answeredAt time.Time
	outcome            outcome
	replies            []string
	// previous is the operation before it in its pipeline, or nil.
	previous *operation

	// position counts from 1 in the order of the writes, and is 0 for any other operation.
	position int
	// A read must have seen the first firstPosition to lastPosition writes.
	firstPosition, lastPosition int
}

func (o *operation) String() string {
	var names []string
	for _, command := range o.commands {
		names = append(names, command[0]+" "+command[1])
	}
	return fmt.Sprintf("id=%q commands=%q", o.id, names)
}

// checkHistory returns what keeps operations from being linearizable. order, the ids of the committed
// writes, is only a witness: it must agree with the real time, the pipelines and every reply.
func checkHistory(operations []*operation, order []string) (violations []string) {
	report := func(o *operation, format string, values ...any) {
		violations = append(violations, fmt.Sprintf("%s: %s", o, fmt.Sprintf(format, values...)))
	}
	byID := map[string]*operation{}
	for _, o := range operations {
		byID[o.id] = o
	}
	var writes []*operation
	for _, id := range order {
		if byID[id] == nil || byID[id].position != 0 {
			return []string{fmt.Sprintf("id=%s was never sent, or was committed twice", id)}
		}
		writes = append(writes, byID[id])
		byID[id].position = len(writes)
	}
	readsByFirstPosition := map[int][]*operation{}
	boundPositions(operations, writes)
	for _, o := range operations {
		switch {
		case o.id == "" && o.outcome == outcomeAnswered:
			readsByFirstPosition[o.firstPosition] = append(readsByFirstPosition[o.firstPosition], o)
		case o.position == 0 && o.outcome == outcomeAnswered:
			report(o, "was acknowledged and is lost")
		case o.position != 0 && o.outcome == outcomeRefused:
			report(o, "was refused and is committed")
		case o.position != 0 && o.position <= o.firstPosition:
			report(o, "precedes a write that was acknowledged or pipelined before it")
		}
	}

	state := model{map[string]string{}, map[string]map[string]string{}}
	unexplained := map[*operation]bool{}
	for position := 0; ; position++ {
		for _, read := range readsByFirstPosition[position] {
			unexplained[read] = true
		}
		maps.DeleteFunc(unexplained, func(read *operation, _ bool) bool {
			expected := state.executeAll(read.commands)
			isExplained := slices.Equal(read.replies, expected)
			if !isExplained && position >= read.lastPosition {
				report(read, "replies=%v match no state from position=%d to %d, which has %v", read.replies, read.firstPosition, position, expected)
			}
			return isExplained || position >= read.lastPosition
		})
		if position == len(writes) {
			return violations
		}
		write := writes[position]
		if expected := state.executeAll(write.commands); write.outcome == outcomeAnswered && !slices.Equal(write.replies, expected) {
			report(write, "replies=%v at position=%d, expected %v", write.replies, write.position, expected)
		}
	}
}

// boundPositions sets firstPosition and lastPosition. operations lists each pipeline in its order.
func boundPositions(operations, writes []*operation) {
	// Both ascend: the earliest acknowledgement from a position on, and the latest sending up to it.
	earliestAnswer, latestSending := make([]time.Time, len(writes)), make([]time.Time, len(writes))
	earliest, latest := time.Now(), time.Time{}
	for index := range writes {
		if write := writes[len(writes)-1-index]; write.outcome == outcomeAnswered && write.answeredAt.Before(earliest) {
			earliest = write.answeredAt
		}
		if writes[index].sentAt.After(latest) {
			latest = writes[index].sentAt
		}
		earliestAnswer[len(writes)-1-index], latestSending[index] = earliest, latest
	}
	for _, o := range operations {
		o.firstPosition, _ = slices.BinarySearchFunc(earliestAnswer, o.sentAt, time.Time.Compare)
		o.lastPosition, _ = slices.BinarySearchFunc(latestSending, o.answeredAt, time.Time.Compare)
		if previous := o.previous; previous != nil && previous.outcome == outcomeAnswered {
			o.firstPosition = max(o.firstPosition, previous.firstPosition, previous.position)
		}
	}
	for _, o := range slices.Backward(operations) {
		if o.position != 0 {
			o.lastPosition = o.position - 1
		}
		if o.previous != nil && o.outcome == outcomeAnswered {
			o.previous.lastPosition = min(o.previous.lastPosition, o.lastPosition)
		}
	}
}
