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
	Transfer(ctx context.Context, payment client.Payment) (client.Receipt, error)
	Write(ctx context.Context, command ...string) (client.Reply, client.Token)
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

func (l *ledger) write(ctx context.Context, command ...string) (client.Token, error) {
	reply, token := l.database.Write(ctx, command...)
	return token, reply.Error()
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
	if _, err := l.write(ctx, "SETNX", formatKey(target.Book, "clearing"), "0"); err != nil {
		return err
	}
	_, err := l.write(ctx, "SETNX", target.formatBalanceKey(), strconv.FormatInt(balance, 10))
	return err
}

// submitPayment first records the payment as pending. From then on it is
// completed even if this process crashes. Repeating the call is safe.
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
	if _, err := l.addEntry(ctx, formatKey(p.From.Book, "pending"), p); err != nil {
		return receipt{}, err
	}
	return l.completePayment(ctx, p)
}

// completePayment runs every step of a pending payment. Each is idempotent.
func (l *ledger) completePayment(ctx context.Context, p payment) (result receipt, err error) {
	err = l.moveMoney(ctx, p)
	if err == nil {
		result.FromToken, err = l.addEntry(ctx, p.From.formatStatementKey(), p)
	}
	if err == nil {
		result.ToToken, err = l.addEntry(ctx, p.To.formatStatementKey(), p)
	}
	if err != nil && !isDeclined(err) {
		return receipt{}, err
	}
	if _, err := l.write(ctx, "ZREM", formatKey(p.From.Book, "pending"), encodePayment(p)); err != nil {
		return receipt{}, err
	}
	return result, err
}

// moveMoney is one transfer within a book, and two between books.
func (l *ledger) moveMoney(ctx context.Context, p payment) error {
	// The memo makes a reused ID with another recipient a conflict.
	debit := client.Payment{
		Key: formatKey(p.From.Book, "payment", p.ID), From: p.From.formatBalanceKey(), To: p.To.formatBalanceKey(),
		Amount: p.Amount, Memo: encodePayment(p),
	}
	if p.From.Book == p.To.Book {
		_, err := l.database.Transfer(ctx, debit)
		return err
	}
	// A clearing balance is the book's net position, which may be negative.
	credit := debit
	credit.MinBalance = math.MinInt64
	debit.To = formatKey(p.From.Book, "clearing")
	credit.Key, credit.From = formatKey(p.To.Book, "credit", p.From.Book, p.ID), formatKey(p.To.Book, "clearing")
	if _, err := l.database.Transfer(ctx, debit); err != nil {
		return err
	}
	_, creditErr := l.database.Transfer(ctx, credit)
	err := creditErr
	if errors.Is(creditErr, client.ErrDeclined) {
		err = l.refundPayment(ctx, p)
	}
	if err != nil {
		// The cause is not wrapped: while the money is in the clearing account, the payment must stay pending.
		return fmt.Errorf("credit or refund payment id=%s to book=%s: %s", p.ID, p.To.Book, err.Error())
	}
	return creditErr
}

// refundPayment returns the debit. A decline is final, so only then is it safe to try the next key.
func (l *ledger) refundPayment(ctx context.Context, p payment) error {
	refund := client.Payment{From: formatKey(p.From.Book, "clearing"), To: p.From.formatBalanceKey(), Amount: p.Amount, MinBalance: math.MinInt64}
	for attempt := 1; ; attempt++ {
		refund.Key = formatKey(p.From.Book, "refund", strconv.Itoa(attempt), p.ID)
		_, err := l.database.Transfer(ctx, refund)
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
				if _, err := l.completePayment(ctx, p); err != nil && !isDeclined(err) {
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

// addEntry adds p to a sorted set that is ordered by time. A repeated call keeps the first time.
func (l *ledger) addEntry(ctx context.Context, key string, p payment) (token string, err error) {
	written, err := l.write(ctx, "ZADD", key, "NX", formatScore(time.Now()), encodePayment(p))
	return written.String(), err
}

// isDeclined excludes client.ErrExpired: that debit may have been made, so its payment stays pending.
func isDeclined(err error) bool {
	return errors.Is(err, client.ErrDeclined) || errors.Is(err, client.ErrConflict)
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
