package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/tools/ledgerfile"
)

// exponentPattern matches what a spreadsheet makes of a long number.
var exponentPattern = regexp.MustCompile(`^\d([.,]\d+)?E\+\d\d$`)

// totalPattern matches the label of a row that may sum the others.
var totalPattern = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum|summe|gesamt\w*)( [A-Z]{3})?:?$`)

// account is a valid row of the accounts file.
type account struct {
	ledgerfile.Account
	line int
	// historyBalance is the balance before the next payment to be sent. It starts as Balance less all payments.
	historyBalance int64
	// Only the account's lane changes these. storedLineCount counts the lines of its history that the cluster has accepted.
	storedLineCount int64
	isRejected      bool
}

// payment is a valid row of the payments file.
type payment struct {
	key, memo      string
	from, to       *account
	amount, timeMs int64
	line           int
}

// inputFile is one of the two files, whose rows become values of T.
type inputFile[T any] struct {
	*importer
	path    string
	schema  ledgerfile.Schema
	headers map[string]string
	// parse is called concurrently.
	parse func(ledgerfile.Row) (T, error)
}

func (i *importer) getPaymentsFile() inputFile[payment] {
	return inputFile[payment]{i, i.PaymentsPath, ledgerfile.Payments, i.PaymentHeaders, i.parsePayment}
}

// visitRows reports the progress of stage in bytes, unless that is empty. It passes visit's errors, and those of invalid rows, to onInvalid.
func (f inputFile[T]) visitRows(ctx context.Context, stage string, visit func(T) error, onInvalid func(Rejection)) error {
	const reportInterval = 4096
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return fmt.Errorf("file=%s is read twice, so it must be a regular file: %w", f.path, cmp.Or(err, os.ErrInvalid))
	}
	rowCount := 0
	for row, err := range parseRows(ledgerfile.ReadRows(file, f.schema, ledgerfile.Dialect{Encoding: f.Encoding, Headers: f.headers}), f.parse) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("read file=%s: %w", f.path, err)
		}
		if row.Err == nil {
			row.Err = visit(row.value)
		}
		if row.Err != nil {
			onInvalid(Rejection{f.path, row.Line, row.Err.Error()})
		}
		if rowCount++; rowCount%reportInterval == 0 && stage != "" {
			offset, _ := file.Seek(0, io.SeekCurrent) // A regular file has one.
			f.OnProgress(stage, offset, info.Size())
		}
	}
	return nil
}

func checkID(name, id string) error {
	switch {
	case id == "":
		return fmt.Errorf("%s is empty", name)
	case len(id) > command.MaxKeySize:
		return fmt.Errorf("%s has size=%d, and the limit is %d bytes", name, len(id), command.MaxKeySize)
	case strings.Contains(id, "E+") && exponentPattern.MatchString(id):
		return fmt.Errorf("%s=%q has lost digits in a spreadsheet; format that column as text", name, id)
	default:
		return nil
	}
}

func (i *importer) parseAmount(name, text string) (int64, error) {
	amount, err := i.Numbers.ParseAmount(text)
	if err != nil {
		return 0, fmt.Errorf("%s=%w", name, err)
	}
	return amount, nil
}

func (i *importer) addAccount(row ledgerfile.Row) error {
	id, fields := row.Fields[ledgerfile.AccountKey], row.Fields
	balance, balanceErr := i.parseAmount("balance", fields[ledgerfile.AccountBalance])
	floor, floorErr := i.parseAmount("floor", cmp.Or(fields[ledgerfile.AccountFloor], "0"))
	added := &account{line: row.Line, historyBalance: balance, Account: ledgerfile.Account{
		Key: strings.Clone(strings.ReplaceAll(i.AccountKeyTemplate, "$id", id)), Currency: cmp.Or(fields[ledgerfile.AccountCurrency], i.DefaultCurrency), Balance: balance, Floor: floor,
	}}
	switch added.Frozen = strings.ToLower(fields[ledgerfile.AccountFrozen]); added.Frozen {
	case "", "f", "false", "no", "0":
		added.Frozen = "none"
	case "t", "true", "yes", "1":
		added.Frozen = "both"
	}
	foldedCurrency := strings.ToUpper(strings.Trim(added.Currency, ".,;:"))
	switch err, spelling := cmp.Or(checkID("key", id), balanceErr, floorErr), i.currencies[foldedCurrency]; {
	case err != nil:
		return err
	case !command.IsCurrencyCode([]byte(added.Currency)):
		return fmt.Errorf("currency=%.40q is not 1 to %d printable ASCII characters; --currency gives a default", added.Currency, command.MaxCurrencySize)
	case !slices.Contains([]string{"none", "debit", "credit", "both"}, added.Frozen):
		return fmt.Errorf("frozen=%.40q is not none, debit, credit or both", added.Frozen)
	case totalPattern.MatchString(id) && i.isSumOfAccounts(added):
		return fmt.Errorf("key=%q has the sum of the rows before it, so it is a total and no account", id)
	case spelling != "" && spelling != added.Currency:
		return fmt.Errorf("currency=%q is spelled %q in an earlier row, and two spellings would be two currencies", added.Currency, spelling)
	case i.accountsByID[id] != nil:
		return fmt.Errorf("key=%q repeats line=%d", id, i.accountsByID[id].line)
	}
	i.accountsByID[id], i.accounts, i.currencies[foldedCurrency] = added, append(i.accounts, added), added.Currency
	return nil
}

func (i *importer) isSumOfAccounts(last *account) bool {
	var sum, currencySum int64
	for _, earlier := range i.accounts {
		if sum += earlier.Balance; earlier.Currency == last.Currency {
			currencySum += earlier.Balance
		}
	}
	return len(i.accounts) > 0 && (last.Balance == sum || last.Balance == currencySum)
}

func (i *importer) parsePayment(row ledgerfile.Row) (payment, error) {
	fields := row.Fields
	id, fromID, toID := fields[ledgerfile.PaymentKey], fields[ledgerfile.PaymentFrom], fields[ledgerfile.PaymentTo]
	parsed := payment{key: id, memo: fields[ledgerfile.PaymentMemo], from: i.accountsByID[fromID], to: i.accountsByID[toID], line: row.Line}
	if i.PaymentKeyTemplate != "$id" {
		parts := strings.Split(i.PaymentKeyTemplate, "$id")
		for index, part := range parts {
			parts[index] = strings.ReplaceAll(part, "$from", fromID)
		}
		parsed.key = strings.Join(parts, id)
	}
	var amountErr, timeErr error
	parsed.amount, amountErr = i.parseAmount("amount", fields[ledgerfile.PaymentAmount])
	if parsed.timeMs, timeErr = i.Times.ParseTime(fields[ledgerfile.PaymentTime]); timeErr != nil {
		timeErr = fmt.Errorf("time=%w", timeErr)
	}
	switch err, status := cmp.Or(checkID("key", id), amountErr, timeErr), fields[ledgerfile.PaymentStatus]; {
	case err != nil:
		return parsed, err
	case status != "" && !strings.EqualFold(status, "ok"):
		return parsed, fmt.Errorf("status=%.40q is not ok; if every row has moved money, ignore the column with --payment-column status=", status)
	case parsed.amount <= 0:
		return parsed, fmt.Errorf("amount=%d is not positive; swap from and to instead", parsed.amount)
	case parsed.timeMs <= 0 || parsed.timeMs > i.startedAt.UnixMilli():
		return parsed, fmt.Errorf("time=%s is not between 1970 and now", time.UnixMilli(parsed.timeMs).UTC().Format(time.RFC3339))
	case parsed.from == nil:
		return parsed, fmt.Errorf("from=%+.80q is no valid row of the accounts file", fromID)
	case parsed.to == nil:
		return parsed, fmt.Errorf("to=%+.80q is no valid row of the accounts file", toID)
	case parsed.from == parsed.to:
		return parsed, errors.New("from and to are the same account")
	case parsed.from.Currency != parsed.to.Currency:
		return parsed, fmt.Errorf("from has currency=%s, and to has currency=%s", parsed.from.Currency, parsed.to.Currency)
	case cmp.Or(fields[ledgerfile.PaymentCurrency], parsed.from.Currency) != parsed.from.Currency:
		return parsed, fmt.Errorf("currency=%.40q is not that of its accounts, which have currency=%s", fields[ledgerfile.PaymentCurrency], parsed.from.Currency)
	case len(parsed.memo) > command.MaxMemoSize:
		return parsed, fmt.Errorf("memo_size=%d exceeds the limit of %d bytes", len(parsed.memo), command.MaxMemoSize)
	case hashslot.Compute([]byte(parsed.key)) != hashslot.Compute([]byte(parsed.from.Key)):
		return parsed, fmt.Errorf("key=%.80q lacks the hash tag of from=%.80q; build the key with an option such as --payment-key '{$from}:payment:$id'", parsed.key, parsed.from.Key)
	default:
		return parsed, nil
	}
}

// checkFiles reads both files without writing. It finds the invalid rows, and each account's balance before its history.
func (i *importer) checkFiles(ctx context.Context) error {
	onInvalid := func(rejection Rejection) {
		i.report.InvalidRowCount++
		i.OnRejection(rejection)
	}
	accounts := inputFile[ledgerfile.Row]{i, i.AccountsPath, ledgerfile.Accounts, i.AccountHeaders, func(row ledgerfile.Row) (ledgerfile.Row, error) { return row, nil }}
	if err := accounts.visitRows(ctx, "reading accounts", i.addAccount, onInvalid); err != nil || i.PaymentsPath == "" {
		return err
	}
	linesByKey, lastTimeMs := map[xxh3.Uint128]int{}, int64(0)
	return i.getPaymentsFile().visitRows(ctx, "reading payments", func(parsed payment) error {
		hash := xxh3.HashString128(parsed.key)
		if line, isRepeated := linesByKey[hash]; isRepeated {
			i.repeatedLines[parsed.line] = true
			return fmt.Errorf("key=%.80q repeats line=%d", parsed.key, line)
		}
		linesByKey[hash], i.isUnsorted, lastTimeMs = parsed.line, i.isUnsorted || parsed.timeMs < lastTimeMs, parsed.timeMs
		parsed.from.historyBalance += parsed.amount
		parsed.to.historyBalance -= parsed.amount
		i.report.addPayment(parsed.from.Currency, parsed.amount)
		return nil
	}, onInvalid)
}

// visitPayments visits the valid payments, oldest first. Only a file in another order is held in memory.
func (i *importer) visitPayments(ctx context.Context, visit func(payment)) error {
	var unsorted []payment
	err := i.getPaymentsFile().visitRows(ctx, "", func(parsed payment) error {
		switch {
		case i.repeatedLines[parsed.line]:
		case i.isUnsorted:
			unsorted = append(unsorted, parsed)
		default:
			visit(parsed)
		}
		return nil
	}, func(Rejection) {})
	// A file that lists the newest payment first does so within one time too.
	direction := 1
	if slices.IsSortedFunc(unsorted, func(a, b payment) int { return cmp.Compare(b.timeMs, a.timeMs) }) {
		direction = -1
	}
	slices.SortFunc(unsorted, func(a, b payment) int {
		return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), direction*cmp.Compare(a.line, b.line))
	})
	for index := 0; index < len(unsorted) && err == nil; index++ {
		visit(unsorted[index])
		err = context.Cause(ctx)
	}
	return err
}
