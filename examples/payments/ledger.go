package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"time"

	"github.com/google/uuid"

	"example.com/cascade/client"
)

const (
	// bank pays the deposits, so all balances add up to 0.
	bank        account = "bank"
	currency            = "EUR"
	holdTimeout         = 7 * 24 * time.Hour
)

var (
	errInvalid     = errors.New("invalid request")
	accountPattern = regexp.MustCompile(`^[a-z0-9_-]{1,64}$`)
)

// account is a customer's name. It is also the hash tag of the customer's keys, so customers spread over all shards.
type account string

func (a account) formatKey() string { return "{" + string(a) + "}" }

// payment is identified by its payer and its ID, a UUIDv7. With IsCapture, it ends the hold that has the same payer and ID.
type payment struct {
	ID        string  `json:"id"`
	From      account `json:"from"`
	To        account `json:"to"`
	Amount    int64   `json:"amount"`
	IsCapture bool    `json:"capture,omitempty"`
}

func (p payment) formatKey(kind string) string { return p.From.formatKey() + ":" + kind + ":" + p.ID }

func (p payment) check() error {
	if id, err := uuid.Parse(p.ID); err != nil || id.Version() != 7 || id.String() != p.ID {
		return fmt.Errorf("%w: id=%q is not a UUIDv7 in lower case; POST /payment-ids returns one", errInvalid, p.ID)
	}
	if p.Amount <= 0 || p.From == p.To {
		return fmt.Errorf("%w: amount=%d must be positive and the accounts must differ", errInvalid, p.Amount)
	}
	return p.From.checkName()
}

func (a account) checkName() error {
	if !accountPattern.MatchString(string(a)) {
		return fmt.Errorf("%w: account=%.80q must match %s", errInvalid, a, accountPattern)
	}
	return nil
}

// receipt has a token for each side, since a token belongs to one shard.
type receipt struct {
	FromToken string `json:"from_token"`
	ToToken   string `json:"to_token"`
}

func newReceipt(paid client.Receipt, err error) (receipt, error) {
	return receipt{paid.Token.String(), paid.CreditToken.String()}, err
}

// ledger keeps no state of its own, so any number of instances can run. Each of its methods is safe to repeat.
type ledger struct{ cascade *client.Client }

func (l ledger) openAccount(ctx context.Context, name account) (receipt, error) {
	opened := client.Account{Key: name.formatKey(), Currency: currency}
	if name == bank {
		opened.Floor = math.MinInt64
	}
	return newReceipt(l.cascade.OpenAccount(ctx, opened))
}

// submitPayment needs no recovery: once the payer is debited, the cluster credits or refunds the payment even if this process crashes.
func (l ledger) submitPayment(ctx context.Context, p payment) (receipt, error) {
	if p.IsCapture {
		return newReceipt(l.cascade.CaptureHold(ctx, client.Capture{Key: p.formatKey("payment"), HoldKey: p.formatKey("hold"), To: p.To.formatKey(), Amount: p.Amount}))
	}
	return newReceipt(l.cascade.Transfer(ctx, client.Payment{Key: p.formatKey("payment"), From: p.From.formatKey(), To: p.To.formatKey(), Amount: p.Amount}))
}

func (l ledger) placeHold(ctx context.Context, p payment) (receipt, error) {
	return newReceipt(l.cascade.PlaceHold(ctx, client.Hold{Key: p.formatKey("hold"), From: p.From.formatKey(), Amount: p.Amount, Timeout: holdTimeout}))
}
