package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"example.com/cascade/client"
)

const (
	// pageSize bounds a statement, and the pending payments that are read at a time.
	pageSize = 100
	// maxRefundCount bounds the keys that the refund of one payment uses.
	maxRefundCount = 100
	// A payment's id must be from this range around the present. payment_retention must far
	// exceed maxIDAge, so that no id expires between the payment's two transfers.
	maxIDAge  = 24 * time.Hour
	maxIDLead = time.Minute
)

var (
	errInvalid        = errors.New("invalid request")
	errUnknownAccount = errors.New("unknown account")
)

// database is the part of *client.Client that the ledger uses.
type database interface {
	ExecuteAtomic(ctx context.Context, transaction client.Atomic) (client.AtomicResult, error)
	Read(ctx context.Context, command ...string) client.Reply
	ReadAfter(ctx context.Context, token client.Token, command ...string) client.Reply
}

// account is a name within a book. The book is the hash tag, so it is on one shard.
type account struct {
	Book string `json:"book"`
	Name string `json:"name"`
}

func formatKey(book string, parts ...string) string {
	return "{" + book + "}:" + strings.Join(parts, ":")
}

func (a account) formatBalanceKey() string   { return formatKey(a.Book, "balance", a.Name) }
func (a account) formatStatementKey() string { return formatKey(a.Book, "statement", a.Name) }

// payment is identified by its ID, a UUIDv7, within the sender's book.
type payment struct {
	ID     string  `json:"id"`
	From   account `json:"from"`
	To     account `json:"to"`
	Amount int64   `json:"amount"`
}

// receipt has a token for each side, since a token belongs to one shard.
type receipt struct {
	FromToken string `json:"from_token"`
	ToToken   string `json:"to_token"`
}

// ledger keeps no state of its own, so any number of instances can run.
type ledger struct {
	database database
	books    []string
}

// execute runs commands as one transaction, and returns its token. If its payment has been made before, none of them runs.
func (l *ledger) execute(ctx context.Context, commands ...[]string) (token string, err error) {
	result, err := l.database.ExecuteAtomic(ctx, client.Atomic{Commands: commands})
	return result.Token.String(), err
}

func (l *ledger) checkAccountName(target account) error {
	if !slices.Contains(l.books, target.Book) || target.Name == "" {
		return fmt.Errorf("%w: account=%+v needs a name and one of books=%v", errInvalid, target, l.books)
	}
	return nil
}

func checkPaymentID(text string) error {
	id, err := uuid.Parse(text)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 || id.String() != text {
		return fmt.Errorf("%w: id=%q is not a UUIDv7 in lower case; POST /payment-ids returns one", errInvalid, text)
	}
	if age := time.Since(time.Unix(id.Time().UnixTime())); age > maxIDAge || age < -maxIDLead {
		return fmt.Errorf("%w: id=%s has age=%v, expected at most %v", errInvalid, text, age, maxIDAge)
	}
	return nil
}

// openAccount does nothing if the account exists.
func (l *ledger) openAccount(ctx context.Context, target account, balance int64) error {
	if err := l.checkAccountName(target); err != nil {
		return err
	}
	_, err := l.execute(ctx,
		[]string{"SETNX", formatKey(target.Book, "clearing"), "0"},
		[]string{"SETNX", target.formatBalanceKey(), strconv.FormatInt(balance, 10)})
	return err
}

// submitPayment is one transaction within a book. Between books, the debit also records the payment
// as pending, so that it is completed even if this process crashes. Repeating the call is safe.
func (l *ledger) submitPayment(ctx context.Context, p payment) (receipt, error) {
	if p.Amount <= 0 || p.From == p.To {
		return receipt{}, fmt.Errorf("%w: amount=%d must be positive and the accounts must differ", errInvalid, p.Amount)
	}
	if err := checkPaymentID(p.ID); err != nil {
		return receipt{}, err
	}
	// Accounts are never deleted, so after this check the second transfer cannot lack its recipient.
	for _, party := range []account{p.From, p.To} {
		if err := l.checkAccountName(party); err != nil {
			return receipt{}, err
		}
		if err := l.database.Read(ctx, "GET", party.formatBalanceKey()).Error(); err != nil {
			return receipt{}, wrapNotFound(err, party)
		}
	}
	// The memo makes a reused ID with another recipient a conflict.
	debit := client.Payment{
		Key: formatKey(p.From.Book, "payment", p.ID), From: p.From.formatBalanceKey(), To: p.To.formatBalanceKey(),
		Amount: p.Amount, Memo: encodePayment(p),
	}
	if p.From.Book == p.To.Book {
		token, err := l.execute(ctx, debit.Command(), p.buildEntry(p.From.formatStatementKey()), p.buildEntry(p.To.formatStatementKey()))
		return receipt{token, token}, err
	}
	debit.To = formatKey(p.From.Book, "clearing")
	if _, err := l.execute(ctx, debit.Command(), p.buildEntry(formatKey(p.From.Book, "pending"))); err != nil {
		return receipt{}, err
	}
	return l.completePayment(ctx, p)
}

// completePayment credits or refunds a payment whose debit is made. Each step is safe to repeat.
func (l *ledger) completePayment(ctx context.Context, p payment) (result receipt, err error) {
	// A clearing balance is the book's net position, which may be negative.
	credit := client.Payment{
		Key: formatKey(p.To.Book, "credit", p.From.Book, p.ID), From: formatKey(p.To.Book, "clearing"), To: p.To.formatBalanceKey(),
		Amount: p.Amount, Memo: encodePayment(p), MinBalance: math.MinInt64,
	}
	result.ToToken, err = l.execute(ctx, credit.Command(), p.buildEntry(p.To.formatStatementKey()))
	if err == nil {
		result.FromToken, err = l.execute(ctx, p.buildEntry(p.From.formatStatementKey()), p.buildCompletion())
		return result, err
	}
	if decline := err; errors.Is(decline, client.ErrDeclined) {
		if err = l.refundPayment(ctx, p); err == nil {
			return receipt{}, decline
		}
	}
	// The cause is not wrapped: while the money is in the clearing account, the payment is not declined.
	return receipt{}, fmt.Errorf("credit or refund payment id=%s to book=%s: %s", p.ID, p.To.Book, err.Error())
}

// refundPayment returns the debit. A decline is final, so only then is it safe to try the next key.
func (l *ledger) refundPayment(ctx context.Context, p payment) error {
	refund := client.Payment{From: formatKey(p.From.Book, "clearing"), To: p.From.formatBalanceKey(), Amount: p.Amount, MinBalance: math.MinInt64}
	for attempt := 1; ; attempt++ {
		refund.Key = formatKey(p.From.Book, "refund", strconv.Itoa(attempt), p.ID)
		_, err := l.execute(ctx, refund.Command(), p.buildCompletion())
		if !errors.Is(err, client.ErrDeclined) || attempt == maxRefundCount {
			return err
		}
		if balance, readErr := l.database.Read(ctx, "GET", refund.To).AsInt64(); readErr != nil || balance > math.MaxInt64-p.Amount {
			return errors.Join(err, readErr)
		}
	}
}

// recoverPayments completes the payments that were submitted before submittedBefore and are still pending.
func (l *ledger) recoverPayments(ctx context.Context, submittedBefore time.Time) error {
	var failures []error
	for _, book := range l.books {
		// Each page starts behind the payments that have stayed pending.
		for skippedCount, hasMore := 0, true; hasMore; {
			pending, err := decodePayments(l.database.Read(ctx, "ZRANGE", formatKey(book, "pending"),
				"-inf", formatScore(submittedBefore), "BYSCORE", "LIMIT", strconv.Itoa(skippedCount), strconv.Itoa(pageSize)))
			failures, hasMore = append(failures, err), len(pending) == pageSize
			for _, p := range pending {
				if _, err := l.completePayment(ctx, p); err != nil && !errors.Is(err, client.ErrDeclined) {
					failures, skippedCount = append(failures, err), skippedCount+1
				}
			}
		}
	}
	return errors.Join(failures...)
}

// getBalance reads from a nearby replica that has applied token.
func (l *ledger) getBalance(ctx context.Context, target account, token client.Token) (int64, error) {
	balance, err := l.database.ReadAfter(ctx, token, "GET", target.formatBalanceKey()).AsInt64()
	return balance, wrapNotFound(err, target)
}

// getStatement returns the latest payments, newest first, from a nearby replica that has applied token.
func (l *ledger) getStatement(ctx context.Context, target account, token client.Token) ([]payment, error) {
	return decodePayments(l.database.ReadAfter(ctx, token, "ZRANGE", target.formatStatementKey(), "0", strconv.Itoa(pageSize-1), "REV"))
}

// buildEntry returns the command that adds p to a sorted set that is ordered by time. A repetition keeps the first time.
func (p payment) buildEntry(key string) []string {
	return []string{"ZADD", key, "NX", formatScore(time.Now()), encodePayment(p)}
}

// buildCompletion returns the command after which p is no longer pending.
func (p payment) buildCompletion() []string {
	return []string{"ZREM", formatKey(p.From.Book, "pending"), encodePayment(p)}
}

func wrapNotFound(err error, target account) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w: %+v", errUnknownAccount, target)
	}
	return err
}

func formatScore(instant time.Time) string { return strconv.FormatInt(instant.UnixMicro(), 10) }

func encodePayment(p payment) string {
	encoded, _ := json.Marshal(p) // Strings and integers always encode.
	return string(encoded)
}

func decodePayments(reply client.Reply) ([]payment, error) {
	members, err := reply.AsStrSlice()
	payments := make([]payment, len(members))
	for index, member := range members {
		if err := json.Unmarshal([]byte(member), &payments[index]); err != nil {
			return nil, fmt.Errorf("decode payment at index=%d: %w", index, err)
		}
	}
	return payments, err
}
