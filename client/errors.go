package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
)

// Errors for use with errors.Is. Any other error reply of a node is returned
// as a *valkey.ValkeyError.
var (
	// ErrDeclined means that a payment moved no money, as for an unknown account. The
	// decline is stored, so the same payment key can never succeed.
	ErrDeclined = errors.New("payment declined")
	// ErrInsufficientFunds is the ErrDeclined of a balance that is too low.
	ErrInsufficientFunds = fmt.Errorf("%w for lack of funds", ErrDeclined)
	// These name a cause. The error of a payment, hold or capture is also ErrDeclined.
	ErrNoAccount   = errors.New("account does not exist")
	ErrCurrency    = errors.New("currencies differ")
	ErrFrozen      = errors.New("account is frozen")
	ErrNoHold      = errors.New("hold does not exist")
	ErrHoldEnded   = errors.New("hold has ended")
	ErrExceedsHold = errors.New("amount exceeds the hold")
	// ErrConflict means that a payment key or request id was already used
	// with other parameters.
	ErrConflict = errors.New("key reused with other parameters")
	// ErrExpired means that the record of a payment key or request id is gone, so
	// that it can never execute again. The error is also ErrUncertain, because
	// the shard no longer knows the outcome. Repeating the call does not help.
	ErrExpired = errors.New("record was deleted or has expired")
	// ErrStale means that the replicas were behind the token or out of touch
	// with the primary.
	ErrStale = errors.New("replica is stale")
	// ErrUncertain means that a write may or may not have been committed.
	// Repeating it with the same payment key or request id settles that.
	ErrUncertain = errors.New("outcome of the write is unknown")
	// ErrOverloaded means that the primary is too slow for the load, or that the account exceeds its share or rate limit. The client does not repeat such a
	// call: do so after a pause. For a write the error is also ErrUncertain, because an earlier call may have executed it.
	ErrOverloaded = errors.New("overloaded")
	// ErrPending means that the call has ended while a payment waits for the shard of its payee. The payer is debited, and the
	// cluster will credit the payee or refund the payer by itself. The error is also ErrUncertain. Repeating the call reports which.
	ErrPending = errors.New("payment is pending")
	// ErrConditionFailed means that a condition of an Atomic was false, so that nothing was changed.
	ErrConditionFailed = errors.New("condition is false")
	// ErrAtomicUnsupported means that a shard has not finished its upgrade to format version 5.
	ErrAtomicUnsupported = errors.New("shard does not support ATOMIC yet")
	// ErrReplyNotKept means that an earlier attempt executed a write whose reply cannot be
	// repeated: another client got it in RESP2, or an earlier release could not store it.
	ErrReplyNotKept = errors.New("write was executed, but its reply is lost")
	// ErrNotFound means that the reply was null, as for GET of an absent key.
	ErrNotFound error = valkey.Nil
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("client is closed")
)

// LegError reports the payment of TransferAtomic, or the command of ExecuteAtomic, that was invalid or has failed.
type LegError struct {
	Index int
	Err   error
}

func (e *LegError) Error() string { return fmt.Sprintf("command at index=%d: %v", e.Index, e.Err) }

func (e *LegError) Unwrap() error { return e.Err }

// ConditionError reports the condition of an Atomic that was false. It is ErrConditionFailed.
type ConditionError struct {
	Index int
	Err   error
}

func (e *ConditionError) Error() string { return e.Err.Error() }

func (e *ConditionError) Unwrap() error { return e.Err }

var errorsByCode = map[errorcode.Code]error{
	errorcode.Insufficient: ErrInsufficientFunds,
	errorcode.NoAccount:    ErrNoAccount,
	errorcode.Currency:     ErrCurrency,
	errorcode.Frozen:       ErrFrozen,
	errorcode.NoHold:       ErrNoHold,
	errorcode.HoldEnded:    ErrHoldEnded,
	errorcode.ExceedsHold:  ErrExceedsHold,
	errorcode.Condition:    ErrConditionFailed,
	errorcode.Conflict:     ErrConflict,
	errorcode.Executed:     ErrReplyNotKept,
	errorcode.Expired:      fmt.Errorf("%w: %w", ErrUncertain, ErrExpired),
	errorcode.Stale:        ErrStale,
	errorcode.Uncertain:    ErrUncertain,
}

var (
	errNoKey      = errors.New("a command needs a name and a key as its first argument")
	errReplyCount = errors.New("expected one reply for each command")
	errNoPrimary  = errors.New("no primary is known")
)

func lacksKey(command []string) bool {
	return len(command) < 2
}

func repeatError(err error, count int) []Reply {
	return slices.Repeat([]Reply{valkey.NewErrorResult(err)}, count)
}

// wrapError wraps a node's error reply in the exported error that corresponds to it, if any.
func wrapError(reply Reply) Reply {
	err := reply.Error()
	code := getErrorCode(err)
	if code == "" {
		return reply
	}
	message := err.Error()
	if abort, isAbort := errorcode.ParseAbort(message); isAbort {
		code = abort.Code
	}
	if exported := errorsByCode[code]; exported != nil {
		err = fmt.Errorf("%w: %w", exported, err)
	}
	if errorcode.IsDecline(message) && code != errorcode.Condition && !errors.Is(err, ErrDeclined) {
		err = fmt.Errorf("%w: %w", ErrDeclined, err)
	} else if errorcode.IsAtomicUnsupported(message) {
		err = fmt.Errorf("%w: %w", ErrAtomicUnsupported, err)
	}
	if errorcode.IsOverload(message) {
		err = fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	switch index, isCondition, hasIndex := errorcode.ParseIndex(message); {
	case code == errorcode.Condition:
		err = &ConditionError{Index: index, Err: err}
	case hasIndex && !isCondition:
		err = &LegError{Index: index, Err: err}
	}
	return valkey.NewErrorResult(err)
}

// getErrorCode returns "" unless err is a node's error reply.
func getErrorCode(err error) errorcode.Code {
	if reply, isReply := errors.AsType[*valkey.ValkeyError](err); isReply && !reply.IsNil() {
		return errorcode.Parse(errorcode.RestoreGenericCode(reply.Error()))
	}
	return ""
}
