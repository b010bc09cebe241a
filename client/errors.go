package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/valkey-io/valkey-go"
)

// Errors for use with errors.Is. Any other error reply of a node is returned
// as a *valkey.ValkeyError.
var (
	// ErrInsufficientFunds means that a payment was declined. The decline is
	// stored, so the same payment key can never succeed.
	ErrInsufficientFunds = errors.New("payment declined")
	// ErrConflict means that a payment key or request id was already used
	// with other parameters.
	ErrConflict = errors.New("key reused with other parameters")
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

var errNoKey = errors.New("a command needs a name and a key as its first argument")

func lacksKey(command []string) bool {
	return len(command) < 2
}

func repeatError(err error, count int) []Reply {
	return slices.Repeat([]Reply{valkey.NewErrorResult(err)}, count)
}

// outcome is what an attempt's error says about the command.
type outcome int

const (
	outcomeFinal    outcome = iota // The command's own result, which a retry would repeat.
	outcomeRejected                // Not executed, and a retry would not help.
	outcomeRefused                 // Not executed; retry.
	outcomeUnknown                 // Possibly executed; retry.
)

// classifyError returns the outcome of an attempt that ended with err, and
// err wrapped in the exported error that corresponds to it, if any.
func classifyError(err error) (outcome, error) {
	if err == nil || errors.Is(err, ErrNotFound) {
		return outcomeFinal, err
	}
	if errors.As(err, new(*dialError)) {
		return outcomeRefused, err
	}
	reply, isReply := errors.AsType[*valkey.ValkeyError](err)
	if !isReply {
		return outcomeUnknown, err
	}
	switch prefix, _, _ := strings.Cut(reply.Error(), " "); prefix {
	case "INSUFFICIENT":
		return outcomeFinal, fmt.Errorf("%w: %w", ErrInsufficientFunds, err)
	case "CONFLICT":
		return outcomeFinal, fmt.Errorf("%w: %w", ErrConflict, err)
	case "EXECUTED":
		return outcomeFinal, fmt.Errorf("%w: %w", ErrReplyNotKept, err)
	case "EXPIRED":
		return outcomeFinal, fmt.Errorf("%w: %w", ErrUncertain, err)
	case "STALE":
		return outcomeRefused, fmt.Errorf("%w: %w", ErrStale, err)
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING":
		return outcomeRefused, err
	case "UNCERTAIN":
		return outcomeUnknown, err
	default:
		return outcomeRejected, err
	}
}
