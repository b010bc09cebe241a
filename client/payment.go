package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/routing"
)

// Payment moves Amount between two accounts. Key and From must share a hash tag, as
// in "payment:{ann}:17" and "account:{ann}". To may be on any shard.
type Payment struct {
	// Key is the payment's unique id and the key of its record. End it with NewPaymentID.
	Key      string
	From, To string
	Amount   int64
	Memo     string
	// MinBalance is the lowest balance that From may reach. A negative one allows an overdraft. For an
	// Account, 0 stands for its floor, and no value goes below that.
	MinBalance int64
}

// Command returns the payment as one of the Commands of an Atomic.
func (p Payment) Command() []string {
	command := appendMemo(append(make([]string, 0, 9), "TRANSFER", p.Key, p.From, p.To, strconv.FormatInt(p.Amount, 10)), p.Memo)
	if p.MinBalance != 0 {
		command = append(command, "MINBALANCE", strconv.FormatInt(p.MinBalance, 10))
	}
	return command
}

func appendMemo(command []string, memo string) []string {
	if memo != "" {
		return append(command, "MEMO", memo)
	}
	return command
}

// Receipt confirms that a payment is committed.
type Receipt struct {
	// Token identifies the transaction that debited From and stored the record.
	Token Token
	// CreditToken identifies the transaction that credited To, for a ReadAfter of To. Within one slot it equals Token.
	CreditToken Token
	// Duplicate reports that the payment had been executed before: by another
	// call or, if Resent is set, possibly by an earlier attempt of this call.
	Duplicate bool
	// Resent reports that an earlier attempt's outcome was unknown.
	Resent bool
}

// TransferResult is the result of one payment of a batch.
type TransferResult struct {
	Receipt
	Err error
}

// Transfer executes payment exactly once, retrying through failovers, and returns once the payee is credited. After
// an error other than ErrUncertain, this call has moved no money. After ErrPending, the Receipt has only its Token.
func (c *Client) Transfer(ctx context.Context, payment Payment) (Receipt, error) {
	return c.executeForReceipt(ctx, payment.Command())
}

// TransferBatch pipelines payments, which may belong to different shards, and
// returns their results in the same order. Each payment is a transaction of
// its own, and those of one shard execute in order.
func (c *Client) TransferBatch(ctx context.Context, payments []Payment) []TransferResult {
	return c.executeForReceipts(ctx, len(payments), func(index int) []string { return payments[index].Command() })
}

func (c *Client) executeForReceipt(ctx context.Context, command []string) (Receipt, error) {
	result := c.executeForReceipts(ctx, 1, func(int) []string { return command })[0]
	return result.Receipt, result.Err
}

// executeForReceipts pipelines count commands that are safe to repeat, and have the replies of TRANSFER.
func (c *Client) executeForReceipts(ctx context.Context, count int, buildCommand func(index int) []string) []TransferResult {
	requests, results := c.executePayments(ctx, count, buildCommand), make([]TransferResult, count)
	for index := range requests {
		if request := &requests[index]; request.pendingErr != nil {
			results[index] = TransferResult{request.parsePendingReceipt(), request.pendingErr}
		} else {
			results[index].Receipt, results[index].Err = parseReceipt(request.reply, request.MayHaveExecuted)
		}
	}
	return results
}

// TransferAtomic executes all of legs, or none, exactly once. Each Key and From must have the
// same hash tag. If a leg is invalid or fails, the error is a *LegError. It is also ErrConflict if
// other calls have made some of the payments, but not all.
func (c *Client) TransferAtomic(ctx context.Context, legs ...Payment) ([]Receipt, error) {
	if len(legs) == 0 {
		return nil, nil
	}
	transaction := Atomic{Commands: make([][]string, len(legs))}
	for index, leg := range legs {
		transaction.Commands[index] = leg.Command()
	}
	result, err := c.ExecuteAtomic(ctx, transaction)
	if errors.Is(err, ErrAtomicUnsupported) {
		receipts, multiErr := c.transferInMulti(ctx, transaction.Commands)
		if getErrorCode(multiErr) != errorcode.NoPermission {
			return receipts, multiErr
		}
		// The shard's upgrade may have finished in between.
		if result, err = c.ExecuteAtomic(ctx, transaction); errors.Is(err, ErrAtomicUnsupported) {
			return nil, multiErr
		}
	}
	if err != nil {
		return nil, err
	}
	receipts := slices.Repeat([]Receipt{result.Receipt}, len(legs))
	return receipts, c.findCreditTokens(ctx, legs, result.Replies, receipts)
}

// findCreditTokens completes the receipts of legs that are paid. replies is empty for a duplicate, whose legs are then repeated alone.
func (c *Client) findCreditTokens(ctx context.Context, legs []Payment, replies []Reply, receipts []Receipt) error {
	if !slices.ContainsFunc(legs, Payment.leavesSlot) {
		return nil
	}
	results := make([]TransferResult, len(replies))
	for index, reply := range replies {
		results[index].Receipt, results[index].Err = parseReceipt(reply, false)
	}
	if len(replies) == 0 {
		results = c.TransferBatch(ctx, legs)
	}
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("%w: the legs are paid, but the credit token of index=%d is unknown: %v", ErrUncertain, index, result.Err) //nolint:errorlint // Its kind would mislead.
		}
		receipts[index].CreditToken = result.CreditToken
	}
	return nil
}

func (p Payment) leavesSlot() bool {
	return hashslot.Compute([]byte(p.To)) != hashslot.Compute([]byte(p.From))
}

// transferInMulti is TransferAtomic for a shard at format version 4.
func (c *Client) transferInMulti(ctx context.Context, legs [][]string) ([]Receipt, error) {
	requests := make([]request, 1)
	requests[0].AppendStrings("MULTI")
	for _, leg := range legs {
		requests[0].addCommand(leg)
	}
	requests[0].AppendStrings("EXEC")
	c.execute(ctx, requests)
	replies, err := routing.ParseArray(requests[0].reply, len(legs))
	if err != nil {
		return nil, err
	}
	receipts := make([]Receipt, len(legs))
	for index := range receipts {
		if receipts[index], err = parseReceipt(valkey.NewResult(replies[index], nil), requests[0].MayHaveExecuted); err != nil {
			return nil, err
		}
	}
	return receipts, nil
}

func parseReceipt(reply Reply, isResent bool) (Receipt, error) {
	if err := reply.Error(); err != nil {
		return Receipt{}, err
	}
	var receipt Receipt
	elements, err := routing.ParseArray(reply, 2)
	if err == nil {
		receipt, err = newReceipt(elements[0], elements[1], isResent)
	}
	if err == nil && len(elements) > 2 {
		receipt.CreditToken, err = parseTokenMessage(elements[2])
	}
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: invalid acknowledgement: %w", ErrUncertain, err)
	}
	return receipt, nil
}

func newReceipt(status, token valkey.ValkeyMessage, isResent bool) (Receipt, error) {
	statusText, statusErr := status.ToString()
	parsed, err := parseTokenMessage(token)
	return Receipt{Token: parsed, CreditToken: parsed, Duplicate: statusText == "duplicate", Resent: isResent}, errors.Join(statusErr, err)
}

func parseTokenMessage(token valkey.ValkeyMessage) (Token, error) {
	text, _ := token.ToString() // ParseToken refuses the empty string.
	return ParseToken(text)
}
