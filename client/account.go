package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

// Account is a balance that only payments change, with a currency, a floor, holds and a statement.
type Account struct {
	Key string
	// Currency is 1 to 16 printable ASCII characters. Both accounts of a payment must have the same.
	Currency string
	// Floor is the lowest available amount that a payment or hold may leave. A negative one allows an overdraft.
	Floor int64
}

// Command returns the opening of the account as one of the Commands of an Atomic.
func (a Account) Command() []string {
	return []string{"ACCOUNT.OPEN", a.Key, "CURRENCY", a.Currency, "FLOOR", strconv.FormatInt(a.Floor, 10)}
}

// Freeze says which payments an account declines.
type Freeze string

// A freeze never blocks a refund, a promised credit or the release of a hold.
const (
	FreezeNone   Freeze = "none"
	FreezeDebit  Freeze = "debit"
	FreezeCredit Freeze = "credit"
	FreezeBoth   Freeze = "both"
)

// AccountState is an account at one point of its shard's history.
type AccountState struct {
	Account
	// Available is Balance less Held.
	Balance, Held, Available int64
	Frozen                   Freeze
}

// OpenAccount creates account with the balance 0. It is safe to repeat. The error is
// ErrConflict if the key has other settings, or holds something else.
func (c *Client) OpenAccount(ctx context.Context, account Account) (Receipt, error) {
	return c.executeForReceipt(ctx, account.Command())
}

// OpenAccounts pipelines OpenAccount, and returns the results in the same order.
func (c *Client) OpenAccounts(ctx context.Context, accounts []Account) []TransferResult {
	return c.executeForReceipts(ctx, len(accounts), func(index int) []string { return accounts[index].Command() })
}

// ConvertBalance is OpenAccount for a key that may hold a plain balance, whose amount the account keeps.
func (c *Client) ConvertBalance(ctx context.Context, account Account) (Receipt, error) {
	return c.executeForReceipt(ctx, append(account.Command(), "CONVERT"))
}

// FreezeAccount replaces the freeze of the account at key.
func (c *Client) FreezeAccount(ctx context.Context, key string, freeze Freeze) (Token, error) {
	reply, token := c.Write(ctx, "ACCOUNT.FREEZE", key, string(freeze))
	return token, reply.Error()
}

// readAt runs command on the primary if after is nil, and otherwise as ReadAfter does.
func (c *Client) readAt(ctx context.Context, after *Token, command ...string) Reply {
	if after == nil {
		return c.Read(ctx, command...)
	}
	return c.ReadAfter(ctx, *after, command...)
}

// GetAccount reads the account at key from the primary if after is nil, and otherwise
// from a replica that has applied that token. The error is ErrNoAccount if there is none.
func (c *Client) GetAccount(ctx context.Context, key string, after *Token) (AccountState, error) {
	fields, err := c.readAt(ctx, after, "ACCOUNT.GET", key).AsMap()
	if err != nil {
		return AccountState{}, err
	}
	var parser messageParser
	state := AccountState{
		Account: Account{key, parser.getText(fields["currency"]), parser.getInteger(fields["floor"])},
		Balance: parser.getInteger(fields["balance"]), Held: parser.getInteger(fields["held"]), Available: parser.getInteger(fields["available"]),
		Frozen: Freeze(parser.getText(fields["frozen"])),
	}
	return state, parser.err
}

// StatementLine is one change of an account's balance.
type StatementLine struct {
	PaymentKey, Counterparty string
	// Amount is negative for a debit. A refunded payment has one line for its debit, and one for its refund.
	Amount, BalanceAfter int64
	Time                 time.Time
	Memo                 string
}

// StatementOptions selects a page of a statement.
type StatementOptions struct {
	// Before is the Next of the previous page, or empty for the newest lines.
	Before string
	// Count is the most lines to return: 50 by default, and at most 1,000.
	Count int
	// After is as for GetAccount.
	After *Token
}

// StatementPage holds lines, newest first.
type StatementPage struct {
	Lines []StatementLine
	// Next is empty after the oldest retained line.
	Next string
}

// GetStatement returns a page of the retained payments of the account at key.
func (c *Client) GetStatement(ctx context.Context, key string, options StatementOptions) (page StatementPage, err error) {
	const fieldCount = 6
	command := []string{"STATEMENT", key}
	if options.Before != "" {
		command = append(command, "BEFORE", options.Before)
	}
	if options.Count != 0 {
		command = append(command, "COUNT", strconv.Itoa(options.Count))
	}
	elements, err := routing.ParseArray(c.readAt(ctx, options.After, command...), 2)
	if err != nil {
		return page, err
	}
	var parser messageParser
	if page.Next = parser.getText(elements[0]); page.Next == "0" {
		page.Next = ""
	}
	rows, err := routing.ParseArray(valkey.NewResult(elements[1], nil), 0)
	for _, row := range rows {
		fields, err := routing.ParseArray(valkey.NewResult(row, nil), fieldCount)
		if err != nil {
			return StatementPage{}, err
		}
		page.Lines = append(page.Lines, StatementLine{
			parser.getText(fields[0]), parser.getText(fields[1]), parser.getInteger(fields[2]), parser.getInteger(fields[3]),
			time.UnixMilli(parser.getInteger(fields[4])), parser.getText(fields[5]),
		})
	}
	return page, errors.Join(err, parser.err)
}

// GetBalanceAt returns the balance that the account at key had at a past time. after is as for GetAccount. The
// error is ErrExpired if that time precedes the retained payments, and ErrStale if the node has not reached it.
func (c *Client) GetBalanceAt(ctx context.Context, key string, at time.Time, after *Token) (int64, error) {
	balance, err := c.readAt(ctx, after, "BALANCE", key, "AT", strconv.FormatInt(at.UnixMilli(), 10)).AsInt64()
	if reply, isReply := errors.AsType[*valkey.ValkeyError](err); isReply && getErrorCode(err) == errorcode.Expired {
		err = fmt.Errorf("%w: %w", ErrExpired, reply) // A read is never uncertain.
	}
	return balance, err
}

// messageParser keeps the first failure of several conversions.
type messageParser struct{ err error }

func (p *messageParser) checkType(isExpected bool, message valkey.ValkeyMessage) bool {
	if !isExpected && p.err == nil {
		p.err = fmt.Errorf("a field of the reply has an unexpected type: %.100s", message.String())
	}
	return isExpected
}

func (p *messageParser) getText(message valkey.ValkeyMessage) (text string) {
	if p.checkType(message.IsString(), message) {
		text, _ = message.ToString() // Its type is checked.
	}
	return text
}

func (p *messageParser) getInteger(message valkey.ValkeyMessage) (integer int64) {
	if p.checkType(message.IsInt64(), message) {
		integer, _ = message.ToInt64() // Its type is checked.
	}
	return integer
}
