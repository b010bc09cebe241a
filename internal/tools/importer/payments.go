package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/tools/ledgerfile"
)

// unpaidStatuses say that a payment has moved no money.
var unpaidStatuses = []string{"failed", "declined", "rejected", "canceled", "cancelled", "void", "voided"}

// effect is what a row of the payments file has done to the balances of the accounts file.
type effect uint8

const (
	// effectUnknown is that of an invalid row without which the earlier balances cannot be computed.
	effectUnknown effect = iota
	effectNone
	// effectMoved means that amount went from one account to the other at timeMs. One of them may be nil.
	effectMoved
)

// payment is a row of the payments file.
type payment struct {
	key, memo      string
	from, to       *account
	amount, timeMs int64
	// rank orders the payments of one millisecond: by an export's log_sequence, or else by their nanoseconds.
	rank int64
	line int
	// err says why the row is invalid.
	err                    error
	effect                 effect
	hasStatus, hasSequence bool
	// id is the key as the file has it.
	id string
}

func comparePaymentTimes(a, b payment) int {
	return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), cmp.Compare(a.rank, b.rank))
}

// hashTerms covers all that a repetition of the valid row shares with it.
func (p *payment) hashTerms() uint64 {
	seed := uint64(0)
	for _, integer := range [...]int64{p.amount, p.timeMs, int64(p.from.line), int64(p.to.line)} {
		seed = xxh3.HashStringSeed(p.memo, seed^uint64(integer))
	}
	return seed
}

func (i *importer) buildPaymentKey(id, fromID string) string {
	if i.PaymentKeyTemplate == "$id" {
		return id
	}
	parts := strings.Split(i.PaymentKeyTemplate, "$id")
	for index, part := range parts {
		parts[index] = strings.ReplaceAll(part, "$from", fromID)
	}
	return strings.Join(parts, id)
}

// parsePayment is called concurrently.
func (i *importer) parsePayment(row ledgerfile.Row) payment {
	if row.IsMalformed {
		return payment{line: row.Line, err: row.Err}
	}
	fields := row.Fields
	id, fromID, toID := fields[ledgerfile.PaymentKey], fields[ledgerfile.PaymentFrom], fields[ledgerfile.PaymentTo]
	parsed := payment{
		id: id, key: i.buildPaymentKey(id, fromID), memo: fields[ledgerfile.PaymentMemo], from: i.accountsByID[fromID], to: i.accountsByID[toID], line: row.Line,
		hasStatus: row.HasColumn(ledgerfile.PaymentStatus), hasSequence: row.HasColumn(ledgerfile.PaymentSequence),
	}
	var amountErr error
	parsed.amount, amountErr = i.parseAmount("amount", fields[ledgerfile.PaymentAmount])
	status, isPaid := strings.ToLower(fields[ledgerfile.PaymentStatus]), true
	var statusErr error
	if parsed.hasStatus && status != "ok" {
		statusErr, isPaid = newStatusError(status), false
	}
	effectErr := cmp.Or(amountErr, i.parseTime(&parsed, fields), statusErr, parsed.checkCurrencies(fields[ledgerfile.PaymentCurrency]))
	switch {
	case parsed.from == parsed.to, !isPaid && slices.Contains(unpaidStatuses, status), amountErr == nil && parsed.amount == 0:
		parsed.effect = effectNone
	case effectErr == nil:
		parsed.effect = effectMoved
	}
	parsed.err = cmp.Or(row.Err, i.checkID(id), effectErr, parsed.checkTerms(fromID, toID))
	return parsed
}

func newStatusError(status string) error {
	switch {
	case status == "pending":
		return errors.New(`status="pending" is not ok: the amount may have left one balance, and reached no other; write the files once all payments have ended`)
	case slices.Contains(unpaidStatuses, status):
		return fmt.Errorf("status=%q is not ok, so the row has moved no money", status)
	default:
		return fmt.Errorf("status=%.40q is not ok; write ok if the row has moved money, and failed if not", status)
	}
}

func (i *importer) parseTime(parsed *payment, fields []string) error {
	paidAt, err := i.Times.ParseTime(fields[ledgerfile.PaymentTime])
	if err != nil {
		return fmt.Errorf("time=%w", err)
	}
	if parsed.timeMs, parsed.rank = paidAt.UnixMilli(), int64(paidAt.Nanosecond()); parsed.timeMs <= 0 || paidAt.After(i.startedAt) {
		return fmt.Errorf("time=%s is not between 1970 and now", paidAt.UTC().Format(time.RFC3339))
	}
	if text := fields[ledgerfile.PaymentSequence]; parsed.hasSequence {
		if parsed.rank, err = strconv.ParseInt(text, 10, 64); err != nil {
			return fmt.Errorf("log_sequence=%.40q is not an integer", text)
		}
	}
	return nil
}

// checkCurrencies fails unless the amount is in the currency of each account that is known.
func (p *payment) checkCurrencies(currency string) error {
	switch known := cmp.Or(p.from, p.to); {
	case known == nil:
		return nil
	case p.to != nil && known.Currency != p.to.Currency:
		return fmt.Errorf("from has currency=%s, and to has currency=%s", known.Currency, p.to.Currency)
	case currency != "" && currency != known.Currency:
		return fmt.Errorf("currency=%.40q is not that of its accounts, which have currency=%s", currency, known.Currency)
	default:
		return nil
	}
}

func (p *payment) checkTerms(fromID, toID string) error {
	switch {
	case p.amount <= 0:
		return fmt.Errorf("amount=%d is not positive; swap from and to instead", p.amount)
	case p.from == nil:
		return fmt.Errorf("from=%+.80q is no valid row of the accounts file", fromID)
	case p.to == nil:
		return fmt.Errorf("to=%+.80q is no valid row of the accounts file", toID)
	case p.from == p.to:
		return errors.New("from and to are the same account")
	case len(p.memo) > command.MaxMemoSize:
		return fmt.Errorf("memo_size=%d exceeds the limit of %d bytes", len(p.memo), command.MaxMemoSize)
	case hashslot.Compute([]byte(p.key)) != hashslot.Compute([]byte(p.from.Key)):
		return fmt.Errorf("key=%.80q lacks the hash tag of from=%.80q; build the key with an option such as --payment-key '{$from}:payment:$id'", p.key, p.from.Key)
	default:
		return nil
	}
}

// paymentChecker is the state of the first pass over the payments file.
type paymentChecker struct {
	*importer
	firstRows   map[xxh3.Uint128]firstRow
	previous    payment
	rounding    roundingDetector
	statusLines [2]int // The last line without a status, and the last with one.
}

// firstRow is the first valid row that has some key.
type firstRow struct {
	line      int
	termsHash uint64
}

// addPayment takes the effect of next back from the balances. It returns why next is invalid.
func (c *paymentChecker) addPayment(next payment) error {
	if c.rounding.addID(next.id); next.err == nil {
		c.checkRepetition(&next)
	}
	switch next.effect {
	case effectUnknown:
		c.unknownEffectLine = cmp.Or(c.unknownEffectLine, next.line)
		return fmt.Errorf("%w; --skip-invalid cannot leave it out", next.err)
	case effectNone:
		return next.err
	case effectMoved:
	}
	c.isUnsorted, c.previous = c.isUnsorted || comparePaymentTimes(next, c.previous) < 0, next
	if next.from != nil {
		next.from.historyBalance += next.amount
	}
	if next.to != nil {
		next.to.historyBalance -= next.amount
	}
	if c.movedCount++; next.hasStatus {
		c.statusLines[1] = next.line
	} else {
		c.statusLines[0] = next.line
	}
	if next.err == nil {
		c.report.addPayment(next.from.Currency, next.amount)
	}
	return next.err
}

// checkRepetition invalidates next if an earlier row has its key.
func (c *paymentChecker) checkRepetition(next *payment) {
	keyHash, termsHash := xxh3.HashString128(next.key), next.hashTerms()
	switch first, isRepeated := c.firstRows[keyHash]; {
	case !isRepeated:
		c.firstRows[keyHash] = firstRow{next.line, termsHash}
	case first.termsHash == termsHash:
		c.repeatedLines[next.line] = true
		next.effect, next.err = effectNone, fmt.Errorf("key=%.80q repeats line=%d", next.key, first.line)
	default:
		next.effect, next.err = effectUnknown, fmt.Errorf("key=%.80q repeats line=%d with other fields", next.key, first.line)
	}
}

// checkStatusLines refuses JSON lines of which only some have a status.
func (c *paymentChecker) checkStatusLines() error {
	if without, with := c.statusLines[0], c.statusLines[1]; without > 0 && with > 0 {
		return fmt.Errorf("line=%d has a status, and line=%d has none, so that payment may not have moved money", with, without)
	}
	return nil
}
