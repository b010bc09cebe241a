package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

// A run has three counters: a field in each of two hashes, and a sorted set's score. An
// increment adds 1 to all of them in one transaction, so they are always equal.
const (
	counterCount  = 3
	counterMember = "count"
)

// increment holds what all attempts of one increment share.
type increment struct {
	issuedAtMs int64
	isAtomic   bool
	expected   *int64
}

// chooseIncrement repeats a finished increment if one is queued, and otherwise creates one.
func (w *workload) chooseIncrement(operation *Operation) {
	if operation.Kind == KindIncrement && len(w.incrementRetries) > 0 {
		operation.Increment = <-w.incrementRetries
	} else {
		created := increment{issuedAtMs: time.Now().UnixMilli(), isAtomic: w.chooseAtomic()}
		if created.isAtomic && operation.Kind == KindWatchedIncrement {
			created.expected = new(w.counterValue)
		}
		operation.Increment, w.increments = len(w.increments), append(w.increments, created)
	}
	operation.isAtomic, operation.Expected = w.increments[operation.Increment].isAtomic, w.increments[operation.Increment].expected
}

// observeIncrement queues an increment for a retry while its outcome is unknown, and sometimes once it is known.
func (w *workload) observeIncrement(operation *Operation) {
	switch {
	case operation.Outcome == OutcomeUnknown:
		w.isIncrementUnknown[operation.Increment] = true
	case operation.Outcome == OutcomeOK, operation.Outcome == OutcomeAborted, operation.Error == formCode, operation.Error == issueTimeCode:
		delete(w.isIncrementUnknown, operation.Increment)
	}
	isRepeated := w.isIncrementUnknown[operation.Increment] || (operation.Outcome == OutcomeOK || operation.Outcome == OutcomeAborted && operation.isAtomic) && w.random.IntN(8) == 0
	if isRepeated && len(w.incrementRetries) < cap(w.incrementRetries) {
		w.incrementRetries <- operation.Increment
	}
}

func (w *workload) getIncrementTime(increment int) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.increments[increment].issuedAtMs
}

// encodeTransaction returns the requests of an operation on the counters.
func (w *workload) encodeTransaction(operation *Operation) (requests []request) {
	watched, hash, sortedSet := w.formatKey(counterSpace, 0), w.formatKey(counterSpace, 1), w.formatKey(counterSpace, 2)
	writes := []request{{"HINCRBY", []any{watched, counterMember, 1}}, {"HINCRBY", []any{hash, counterMember, 1}}, {"ZINCRBY", []any{sortedSet, 1, counterMember}}}
	if operation.isAtomic {
		requestID := w.formatKey(counterSpace, operation.Increment*counterCount)
		return w.encodeAtomic(w.getIncrementTime(operation.Increment), requestID, encodeCondition(watched, counterMember, operation.Expected), writes...)
	}
	if operation.Kind == KindWatchedIncrement {
		requests = []request{{"WATCH", []any{watched}}, {"HGET", []any{watched, counterMember}}}
	}
	requests = append(requests, request{name: "MULTI"})
	if operation.isIncrement() {
		issuedAt := w.getIncrementTime(operation.Increment)
		for index, write := range writes {
			requestID := w.formatKey(counterSpace, operation.Increment*counterCount+index)
			requests = append(requests, request{"IDEMPOTENT", append([]any{watched, issuedAt, requestID, write.name}, write.arguments...)})
		}
	} else {
		requests = append(requests, request{"HGET", []any{watched, counterMember}}, request{"HGET", []any{hash, counterMember}}, request{"ZSCORE", []any{sortedSet, counterMember}})
	}
	return append(requests, request{name: "EXEC"})
}

// decodeTransaction sets the value and GTID of operation from the replies to encodeTransaction.
func (w *workload) decodeTransaction(operation *Operation, replies []any) error {
	execReply := replies[len(replies)-1]
	if execReply == nil && operation.Kind == KindWatchedIncrement {
		operation.Outcome = OutcomeAborted
		return nil
	}
	results, err := redis.Values(execReply, nil)
	if err != nil || len(results) != counterCount {
		return fmt.Errorf("expected %d results of EXEC", counterCount)
	}
	if !slices.ContainsFunc(results, func(result any) bool { return !isIssueTimeError(result) }) {
		operation.Outcome, operation.Error = OutcomeRefused, issueTimeCode
		return nil
	}
	for index, result := range results {
		previous := *operation
		if err := w.decodeCounter(operation, result); err != nil {
			return err
		}
		if index > 0 && *operation != previous {
			return errors.New("expected the same value and token for all counters")
		}
	}
	if operation.Kind != KindWatchedIncrement || slices.ContainsFunc(replies[:2], isErrorReply) {
		return nil
	}
	watchedValue, err := decodeInteger(replies[1])
	if err == nil && operation.Value != watchedValue+1 {
		err = fmt.Errorf("expected EXEC to abort, because the counter had value=%d after WATCH", watchedValue)
	}
	return err
}

// isIssueTimeError reports whether a node refused an issued_at_ms that is far from the primary's clock.
func isIssueTimeError(result any) bool {
	errorReply, _ := result.(redis.Error)
	return strings.Contains(string(errorReply), "issued_at_ms=")
}

func (w *workload) decodeCounter(operation *Operation, result any) (err error) {
	if operation.isIncrement() {
		fields, _ := result.([]any)
		if len(fields) != 2 {
			return errors.New("expected a value and a token")
		}
		token, _ := fields[1].([]byte)
		if err := w.decodeToken(operation, string(token)); err != nil {
			return err
		}
		result = fields[0]
	}
	operation.Value, err = decodeInteger(result)
	return err
}
