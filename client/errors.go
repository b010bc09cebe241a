package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// ErrReplyNotKept means that an earlier attempt executed a write whose
	// reply was too large to be stored for a retry.
	ErrReplyNotKept = errors.New("write was executed, but its reply is lost")
	// ErrNotFound means that the reply was null, as for GET of an absent key.
	ErrNotFound error = valkey.Nil
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("client is closed")
)

// LegError reports the payment whose failure made TransferAtomic move no money.
type LegError struct {
	Index int
	Err   error
}

func (e *LegError) Error() string { return fmt.Sprintf("payment at index=%d: %v", e.Index, e.Err) }

func (e *LegError) Unwrap() error { return e.Err }

var errorsByCode = map[errorcode.Code]error{
	errorcode.Insufficient: ErrInsufficientFunds,
	errorcode.Conflict:     ErrConflict,
	errorcode.Executed:     ErrReplyNotKept,
	errorcode.Expired:      fmt.Errorf("%w: %w", ErrUncertain, ErrExpired),
	errorcode.Stale:        ErrStale,
	errorcode.Uncertain:    ErrUncertain,
}

var (
	errNoKey     = errors.New("a command needs a name and a key as its first argument")
	errNoPrimary = errors.New("no primary is known")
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
	abort, isAbort := errorcode.ParseAbort(err.Error())
	if isAbort {
		code = abort.Code
	}
	if exported := errorsByCode[code]; exported != nil {
		err = fmt.Errorf("%w: %w", exported, err)
	} else if strings.HasSuffix(err.Error(), errorcode.FinalSuffix) {
		err = fmt.Errorf("%w: %w", ErrDeclined, err)
	}
	if isAbort {
		err = &LegError{Index: abort.Index, Err: err}
	}
	return valkey.NewErrorResult(err)
}

// getErrorCode returns "" unless err is a node's error reply.
func getErrorCode(err error) errorcode.Code {
	if reply, isReply := errors.AsType[*valkey.ValkeyError](err); isReply {
		return errorcode.Parse(reply.Error())
	}
	return ""
}
