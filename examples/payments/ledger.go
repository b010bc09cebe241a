package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"example.com/cascade/client"
)

// pageSize bounds a statement.
const pageSize = 100

var (
	errInvalid        = errors.New("invalid request")
	errUnknownAccount = errors.New("unknown account")

	accountPattern = regexp.MustCompile(`^[a-z0-9_-]{1,64}$`)
)

// account is a customer's name. It is also the hash tag of the customer's keys, so customers spread over all shards.
type account string

func (a account) formatKey(parts ...string) string {
	return "{" + string(a) + "}:" + strings.Join(parts, ":")
}

func (a account) formatBalanceKey() string   { return a.formatKey("balance") }
func (a account) formatStatementKey() string { return a.formatKey("statement") }

// parseBalanceKey reports false for a key of another program.
func parseBalanceKey(key string) (owner account, isBalance bool) {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, "{"), "}")
	return account(name), account(name).formatBalanceKey() == key
}

func (a account) checkName() error {
	if !accountPattern.MatchString(string(a)) {
		return fmt.Errorf("%w: account=%.80q must match %s", errInvalid, a, accountPattern)
	}
	return nil
}

// payment is identified by its payer and its ID, a UUIDv7.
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
	cascade *client.Client
}

// openAccount does nothing if the account exists.
func (l *ledger) openAccount(ctx context.Context, target account, balance int64) error {
	if err := target.checkName(); err != nil {
		return err
	}
	reply, _ := l.cascade.Write(ctx, "SETNX", target.formatBalanceKey(), strconv.FormatInt(balance, 10))
	return reply.Error()
}

// submitPayment is safe to repeat. Once the payer is debited, the cluster credits or refunds the payment even if this process crashes.
func (l *ledger) submitPayment(ctx context.Context, p payment) (receipt, error) {
	if id, err := uuid.Parse(p.ID); err != nil || id.Version() != 7 || id.String() != p.ID {
		return receipt{}, fmt.Errorf("%w: id=%q is not a UUIDv7 in lower case; POST /payment-ids returns one", errInvalid, p.ID)
	}
	if p.Amount <= 0 || p.From == p.To {
		return receipt{}, fmt.Errorf("%w: amount=%d must be positive and the accounts must differ", errInvalid, p.Amount)
	}
	if err := errors.Join(p.From.checkName(), p.To.checkName()); err != nil {
		return receipt{}, err
	}
	paid, err := l.cascade.Transfer(ctx, client.Payment{
		Key: p.From.formatKey("payment", p.ID), From: p.From.formatBalanceKey(), To: p.To.formatBalanceKey(), Amount: p.Amount,
	})
	return receipt{paid.Token.String(), paid.CreditToken.String()}, err
}

// getBalance reads from a nearby replica that has applied token.
func (l *ledger) getBalance(ctx context.Context, target account, token client.Token) (int64, error) {
	balance, err := l.cascade.ReadAfter(ctx, token, "GET", target.formatBalanceKey()).AsInt64()
	if errors.Is(err, client.ErrNotFound) {
		err = fmt.Errorf("%w: %q", errUnknownAccount, target)
	}
	return balance, err
}

// getStatement returns the latest entries, newest first, from a nearby replica.
func (l *ledger) getStatement(ctx context.Context, target account) ([]entry, error) {
	members, err := l.cascade.ReadAfter(ctx, client.Token{}, "ZRANGE", target.formatStatementKey(), "0", strconv.Itoa(pageSize-1), "REV").AsStrSlice()
	entries := make([]entry, len(members))
	for index, member := range members {
		if err := json.Unmarshal([]byte(member), &entries[index]); err != nil {
			return nil, fmt.Errorf("decode statement entry at index=%d: %w", index, err)
		}
	}
	return entries, err
}
