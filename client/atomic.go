package client

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/serving/routing"
)

// Atomic is a transaction: if all its conditions hold, its commands execute together and at
// most once. All its keys but the To of its payments must share a hash tag, and its replies may have 64 KiB together.
type Atomic struct {
	// ID is optional. Set it in order to repeat the call after ErrUncertain, and use
	// a new one after any other error, because a shard stores failures under it too.
	ID         RequestID
	Conditions []Condition
	// Commands are reads, writes and results of Payment.Command. The first one's first argument must be a key.
	Commands [][]string
}

// Condition is a statement about the data, as it is before the commands of an Atomic.
// It is false if its key holds another type than it expects.
type Condition struct{ arguments []string }

// IfEqual holds if key is a string with this value.
func IfEqual(key, value string) Condition { return Condition{[]string{"IFEQ", key, value}} }

// IfAbsent holds if key does not exist.
func IfAbsent(key string) Condition { return Condition{[]string{"NX", key}} }

// IfPresent holds if key exists.
func IfPresent(key string) Condition { return Condition{[]string{"XX", key}} }

// IfMemberEqual holds if member, a field of a hash or payment, has this value, or if value is its score in a sorted set.
func IfMemberEqual(key, member, value string) Condition {
	return Condition{[]string{"MEMBEREQ", key, member, value}}
}

// IfMemberAbsent holds if key does not exist, or is a hash, payment or sorted set without member.
func IfMemberAbsent(key, member string) Condition {
	return Condition{[]string{"MEMBERNX", key, member}}
}

// AtomicResult confirms that an Atomic is committed.
type AtomicResult struct {
	// Receipt.Duplicate reports that another request had made all the payments. Nothing
	// was executed then, and Replies is empty. A repeated ID returns its first result.
	Receipt
	// Replies holds the reply of each command. That of a payment to another slot ends in its credit token; Receipt.CreditToken does not cover it.
	Replies []Reply
}

// ExecuteAtomic executes transaction exactly once, retrying through failovers. The error is a
// *ConditionError if a condition is false, and a *LegError if a command is invalid or fails.
// After an error other than ErrUncertain, this call has changed nothing but to store a payment's decline.
func (c *Client) ExecuteAtomic(ctx context.Context, transaction Atomic) (AtomicResult, error) {
	if len(transaction.Commands) == 0 || lacksKey(transaction.Commands[0]) {
		return AtomicResult{}, errNoKey
	}
	command := transaction.buildCommand()
	requests := c.executePayments(ctx, 1, func(int) []string { return command })
	if err := requests[0].pendingErr; err != nil {
		return AtomicResult{Receipt: requests[0].parsePendingReceipt()}, err
	}
	if err := requests[0].reply.Error(); err != nil {
		return AtomicResult{}, err
	}
	result, err := parseAtomicResult(requests[0].reply, requests[0].MayHaveExecuted)
	if err != nil || !result.Duplicate && len(result.Replies) != len(transaction.Commands) {
		return AtomicResult{}, fmt.Errorf("%w: invalid acknowledgement with reply_count=%d: %w", ErrUncertain, len(result.Replies), cmp.Or(err, errReplyCount))
	}
	return result, nil
}

func (a Atomic) buildCommand() []string {
	id := a.ID
	if id == (RequestID{}) {
		id = NewRequestID()
	}
	command := []string{"ATOMIC", a.Commands[0][1], strconv.FormatInt(id.IssuedAt.UnixMilli(), 10), id.Name}
	for _, condition := range a.Conditions {
		command = append(command, condition.arguments...)
	}
	for _, inner := range a.Commands {
		command = append(append(command, "DO", strconv.Itoa(len(inner))), inner...)
	}
	return command
}

// parseAtomicResult parses [status, token, replies].
func parseAtomicResult(reply Reply, isResent bool) (result AtomicResult, err error) {
	elements, err := routing.ParseArray(reply, 3)
	if err != nil {
		return result, err
	}
	if result.Receipt, err = newReceipt(elements[0], elements[1], isResent); err != nil {
		return result, err
	}
	if !elements[2].IsArray() {
		return result, errReplyCount
	}
	replies, err := elements[2].ToArray()
	for _, message := range replies {
		result.Replies = append(result.Replies, valkey.NewResult(message, nil))
	}
	return result, err
}
