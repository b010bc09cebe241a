package checker

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/model/errorcode"
)

// A write has two forms: one ATOMIC, or plain commands with MULTI and WATCH. A run uses
// each that the shard's format version and the account's role allow.

// formCode is the Operation.Error of a write whose form was refused during an upgrade to format version 5.
const formCode = "FORM"

// chooseAtomic must be called with the mutex held.
func (w *workload) chooseAtomic() bool {
	return w.hasAtomic && (w.isRestricted || w.random.IntN(2) == 0)
}

// isFormError reports whether errorReply is the refusal of a form that a shard may give while the run crosses its upgrade.
func (w *workload) isFormError(operation *Operation, errorReply redis.Error) bool {
	if operation.isAtomic {
		return w.precedesUpgrade && errorcode.IsAtomicUnsupported(string(errorReply))
	}
	return w.precedesUpgrade && w.isRestricted && parseErrorCode(errorReply) == "NOPERM"
}

// encodeAtomic returns an ATOMIC that is routed by the run's prefix.
func (w *workload) encodeAtomic(issuedAtMs int64, requestID string, condition []any, commands ...request) []request {
	arguments := append([]any{w.Prefix, issuedAtMs, requestID}, condition...)
	for _, command := range commands {
		arguments = append(append(arguments, "DO", len(command.arguments)+1, command.name), command.arguments...)
	}
	return []request{{"ATOMIC", arguments}}
}

// encodeNewTransaction returns commands as a transaction in the form of operation, under a new request id.
func (w *workload) encodeNewTransaction(operation *Operation, condition []any, commands ...request) []request {
	if operation.isAtomic {
		return w.encodeAtomic(time.Now().UnixMilli(), rand.Text(), condition, commands...)
	}
	return append(append([]request{{name: "MULTI"}}, commands...), request{name: "EXEC"})
}

// encodeCondition returns the condition that field has the value expected, or is absent if that is 0. A nil expected gives none.
func encodeCondition(key, field string, expected *int64) []any {
	switch {
	case expected == nil:
		return nil
	case *expected == 0:
		return []any{"MEMBERNX", key, field}
	default:
		return []any{"MEMBEREQ", key, field, *expected}
	}
}

// decodeAtomic sets the outcome and GTID of operation from [status, token, results], and returns the results.
func (w *workload) decodeAtomic(operation *Operation, reply any) (results []any, err error) {
	var status, token string
	fields, _ := reply.([]any)
	if _, err := redis.Scan(fields, &status, &token); err != nil || len(fields) != 3 {
		return nil, errors.New("expected a status, a token and results")
	}
	results, _ = fields[2].([]any)
	if operation.Outcome = Outcome(status); (status != "ok" || len(results) == 0) && (status != "duplicate" || len(results) > 0 || operation.Kind != KindTransfer) {
		return nil, errors.New("expected ok with results, or a duplicate payment without")
	}
	return results, w.decodeToken(operation, token)
}

func (w *workload) decodeAtomicResult(operation *Operation, reply any) error {
	results, err := w.decodeAtomic(operation, reply)
	if err != nil || operation.Outcome == OutcomeDuplicate {
		return err
	}
	if operation.Kind == KindSetRegister {
		return nil
	}
	if operation.Kind == KindTransfer {
		outer := *operation
		if err := w.decodePlainResult(operation, results, true); err != nil || *operation == outer {
			return err
		}
		return errors.New("expected the status and token of the transaction for both legs")
	}
	for index, result := range results {
		value, err := decodeInteger(result)
		if err != nil || index > 0 && value != operation.Value {
			return errors.New("expected the same integer for all counters")
		}
		operation.Value = value
	}
	switch {
	case operation.isIncrement() && len(results) != counterCount:
		return errors.New("expected a result for each counter")
	case operation.Expected != nil && operation.Value != *operation.Expected+1:
		return errors.New("expected the condition to fail, because the counter had another value")
	}
	return nil
}
