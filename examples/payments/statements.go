package main

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"log"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/client"
)

// feedRetryDelay follows an error of the change feed or of a write.
const feedRetryDelay = time.Second

// entry is one line of an account's statement.
type entry struct {
	ID           string  `json:"id"`
	Counterparty account `json:"counterparty"`
	// Amount is the change of the balance. A refunded payment has an entry for its debit, and one for its refund.
	Amount   int64 `json:"amount"`
	IsRefund bool  `json:"refund,omitempty"`
}

// statementStore is the part of *client.Client that writeStatements uses.
type statementStore interface {
	Changes(ctx context.Context, shard int, options client.ChangeOptions) iter.Seq2[client.Change, error]
	Write(ctx context.Context, command ...string) (client.Reply, client.Token)
}

// writeStatements follows one shard's change feed until ctx ends, from its oldest retained transaction. Adding an entry
// again changes nothing, so instances need no coordination. A busy service would store change.Token, and resume from it.
func writeStatements(ctx context.Context, store statementStore, shard int) {
	options := client.ChangeOptions{Follow: true}
	for ; ctx.Err() == nil; time.Sleep(feedRetryDelay) {
		for change, err := range store.Changes(ctx, shard, options) {
			if err == nil {
				err = addEntries(ctx, store, change)
			}
			if err != nil {
				log.Printf("write the statements of shard=%d: %v", shard, err)
				if errors.Is(err, client.ErrPurged) || errors.Is(err, client.ErrForeignToken) {
					options.After = nil
				}
				break
			}
			options.After = &change.Token
		}
	}
}

func addEntries(ctx context.Context, store statementStore, change client.Change) error {
	for _, step := range change.Payments {
		for owner, added := range listEntries(step) {
			member, _ := json.Marshal(added) // Strings and integers always encode.
			reply, _ := store.Write(ctx, "ZADD", owner.formatStatementKey(), "NX", strconv.FormatInt(change.Time.UnixMicro(), 10), string(member))
			if err := reply.Error(); err != nil {
				return err
			}
		}
	}
	return nil
}

// listEntries returns the changes of balances that one step of a payment has made.
func listEntries(step client.PaymentChange) map[account]entry {
	from, isFromKnown := parseBalanceKey(step.From)
	to, isToKnown := parseBalanceKey(step.To)
	id := strings.TrimPrefix(step.Key, from.formatKey("payment", ""))
	debit, credit := entry{ID: id, Counterparty: to, Amount: -step.Amount}, entry{ID: id, Counterparty: from, Amount: step.Amount}
	switch {
	case !isFromKnown || !isToKnown:
	case step.Status == "ok": // Both accounts are on this shard.
		return map[account]entry{from: debit, to: credit}
	case step.Status == "sent":
		return map[account]entry{from: debit}
	case step.Status == "credited":
		return map[account]entry{to: credit}
	case step.Status == "refunded":
		return map[account]entry{from: {ID: id, Counterparty: to, Amount: step.Amount, IsRefund: true}}
	}
	return nil
}
