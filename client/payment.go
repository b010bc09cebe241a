package client

import (
	"context"
	"fmt"
	"strconv"
)

// Payment moves Amount between two accounts. Its three keys must share a hash
// tag, as in "payment:{eu}:17", "account:{eu}:1" and "account:{eu}:2".
type Payment struct {
	// Key is the payment's unique id and the key of its record.
	Key      string
	From, To string
	Amount   int64
	Memo     string
}

// Receipt confirms that a payment is committed.
type Receipt struct {
	// Token identifies the transaction that executed the payment.
	Token Token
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

// Transfer executes payment exactly once, retrying through failovers. After
// an error other than ErrUncertain, this call has moved no money.
func (c *Client) Transfer(ctx context.Context, payment Payment) (Receipt, error) {
	result := c.TransferBatch(ctx, []Payment{payment})[0]
	return result.Receipt, result.Err
}

// TransferBatch pipelines payments, which may belong to different shards, and
// returns their results in the same order. Each payment is a transaction of
// its own, and a retried one may execute after those that follow it.
func (c *Client) TransferBatch(ctx context.Context, payments []Payment) []TransferResult {
	requests := make([]request, len(payments))
	for index, payment := range payments {
		command := []string{
			"TRANSFER", payment.Key, payment.From, payment.To, strconv.FormatInt(payment.Amount, 10), "MEMO", payment.Memo,
		}
		if payment.Memo == "" {
			command = command[:len(command)-2]
		}
		requests[index] = request{command: command, isWrite: true}
	}
	c.execute(ctx, requests)
	results := make([]TransferResult, len(payments))
	for index := range requests {
		results[index].Receipt, results[index].Err = parseReceipt(&requests[index])
	}
	return results
}

func parseReceipt(request *request) (Receipt, error) {
	status, token, err := splitTokenReply(request.reply)
	if err != nil {
		return Receipt{}, err
	}
	statusText, err := status.ToString()
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: invalid status: %w", ErrUncertain, err)
	}
	return Receipt{Token: token, Duplicate: statusText == "duplicate", Resent: request.mayHaveExecuted}, nil
}
