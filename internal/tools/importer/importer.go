// Package importer implements `cascade import`. Every request that it sends is safe to repeat, so a second run resumes the first.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding"

	"example.com/cascade/client"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/ledgerfile"
)

// Options configures an import.
type Options struct {
	// PaymentsPath may be empty.
	AccountsPath, PaymentsPath string
	// AccountKeyTemplate and PaymentKeyTemplate build keys from $id, the key of a row, and for a payment also from $from.
	AccountKeyTemplate, PaymentKeyTemplate string
	// AccountHeaders, PaymentHeaders, Encoding and Backslash are those of ledgerfile.Dialect.
	AccountHeaders, PaymentHeaders map[string]string
	Encoding                       encoding.Encoding
	Backslash                      string
	Numbers                        ledgerfile.NumberFormat
	Times                          ledgerfile.TimeFormat
	DefaultCurrency                string

	// SkipsInvalid imports the other rows of files that have invalid ones. ReplacesBalances changes accounts that an earlier import has set.
	SkipsInvalid, ReplacesBalances bool
	// AmendsHistory adds payments to accounts whose import has ended. IsVerbatim accepts keys and currencies that look like mistakes.
	AmendsHistory, IsVerbatim bool
	// Connect is called once the files are checked. If it is nil, they are only checked.
	Connect func(context.Context) (*client.Client, error)

	// These are called one at a time. OnColumns may be nil, and is that of ledgerfile.Dialect.
	OnColumns   func(path string, used, ignored []string)
	OnProgress  func(stage string, done, total int64)
	OnRejection func(Rejection)
}

// Rejection is a row that is invalid, or that the cluster has refused.
type Rejection struct {
	Path   string `json:"file"`
	Line   int    `json:"line"`
	Reason string `json:"reason"`
}

// Total sums the valid rows of one currency.
type Total struct {
	AccountCount int64    `json:"account_count"`
	Balance      *big.Int `json:"balance"`
	PaymentCount int64    `json:"payment_count"`
	PaidAmount   *big.Int `json:"paid_amount"`
	// StoredBalance is the sum that the cluster shows for those accounts at the end, or nil if nothing was sent.
	StoredBalance *big.Int `json:"stored_balance,omitempty"`
}

// Report is the result of an import, also of one that has failed.
type Report struct {
	Totals          map[string]*Total `json:"totals"`
	InvalidRowCount int               `json:"invalid_row_count"`
	RefusedRowCount int               `json:"refused_row_count"`
	// These count the accepted rows, by whether an earlier run had stored them.
	NewRowCount       int64 `json:"new_row_count"`
	DuplicateRowCount int64 `json:"duplicate_row_count"`
}

func (r *Report) getTotal(currency string) *Total {
	if r.Totals[currency] == nil {
		r.Totals[currency] = &Total{Balance: new(big.Int), PaidAmount: new(big.Int)}
	}
	return r.Totals[currency]
}

func (r *Report) addPayment(currency string, amount int64) {
	total := r.getTotal(currency)
	total.PaymentCount++
	total.PaidAmount.Add(total.PaidAmount, big.NewInt(amount))
}

func (r *Report) countPayments() (count int64) {
	for _, total := range r.Totals {
		count += total.PaymentCount
	}
	return count
}

type importer struct {
	Options
	startedAt    time.Time
	accounts     []*account
	accountsByID map[string]*account
	// currencies maps each currency in upper case and without punctuation to its spelling.
	currencies map[string]string
	// repeatedLines holds the lines of the payments whose key an earlier one has.
	repeatedLines map[int]bool
	isUnsorted    bool
	// movedCount counts the payments with effectMoved, and unknownEffectLine is the first with effectUnknown, or 0.
	movedCount, unknownEffectLine int
	// manifest is nil unless the files are an export.
	manifest *exporter.Manifest
	// firstInfos describes each file at its first pass.
	firstInfos map[string]fs.FileInfo
	cluster    *client.Client

	// mutex guards the rest while lanes run.
	mutex     sync.Mutex
	report    Report
	doneCount int64
	// refusedLines holds the lines of the payments that the cluster would refuse.
	refusedLines map[int]bool
}

func newImporter(options Options) *importer {
	return &importer{
		Options: options, startedAt: time.Now(), accountsByID: map[string]*account{}, currencies: map[string]string{}, repeatedLines: map[int]bool{},
		firstInfos: map[string]fs.FileInfo{}, report: Report{Totals: map[string]*Total{}}, refusedLines: map[int]bool{},
	}
}

// Run imports the files. It fails if a row was invalid and not skipped, if one was refused, or if the stored totals differ.
func Run(ctx context.Context, options Options) (Report, error) {
	i := newImporter(options)
	if !strings.Contains(options.AccountKeyTemplate, "$id") || !strings.Contains(options.PaymentKeyTemplate, "$id") {
		return i.report, errors.New("--account-key and --payment-key must contain $id; put them in single quotes")
	}
	err := i.checkFiles(ctx)
	for _, listed := range i.accounts {
		total := i.report.getTotal(listed.Currency)
		total.AccountCount++
		total.Balance.Add(total.Balance, big.NewInt(listed.Balance))
	}
	switch {
	case err != nil:
	case i.unknownEffectLine > 0:
		err = fmt.Errorf("invalid_row_count=%d, so nothing was imported; correct those rows. The balances before a payment follow from its accounts, amount, time and status, "+
			"so --skip-invalid cannot leave out a row without them, such as line=%d of file=%s", i.report.InvalidRowCount, i.unknownEffectLine, options.PaymentsPath)
	case i.report.InvalidRowCount > 0 && !options.SkipsInvalid:
		// A payment cannot be added before later ones.
		err = fmt.Errorf("invalid_row_count=%d, so nothing was imported; correct those rows, or leave them out with --skip-invalid", i.report.InvalidRowCount)
	case len(i.accounts) == 0:
		err = fmt.Errorf("file=%s has no valid row", options.AccountsPath)
	case options.Connect != nil:
		err = i.sendFiles(ctx)
	}
	return i.report, err
}

func (i *importer) sendFiles(ctx context.Context) (err error) {
	if i.cluster, err = i.Connect(ctx); err != nil {
		return err
	}
	defer i.cluster.Close()
	stages := []func(context.Context) error{i.sendAccounts, i.checkTotals}
	if i.PaymentsPath != "" {
		stages = []func(context.Context) error{i.sendAccounts, i.preparePayments, i.sendPayments, i.checkTotals, i.unblockAccounts}
	}
	for _, runStage := range stages {
		i.doneCount = 0
		err := runStage(ctx)
		if err != nil && i.PaymentsPath != "" && i.report.NewRowCount > 0 {
			err = fmt.Errorf("%w\nthe new accounts take no payment until a run of this import ends", err)
		}
		if err != nil {
			return errors.Join(err, i.finishEarlierUnblocking(ctx))
		}
	}
	if i.report.RefusedRowCount > 0 {
		return fmt.Errorf("the cluster has refused row_count=%d; all other rows are imported", i.report.RefusedRowCount)
	}
	return nil
}

// finishRow counts a row whose status is "ok" or "duplicate", unless it has a refusal.
func (i *importer) finishRow(stage string, rowCount int64, status string, refusal Rejection) {
	if refusal.Reason != "" {
		i.addRefusal(refusal)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case refusal.Reason != "":
	case status == "ok":
		i.report.NewRowCount++
	case status != "":
		i.report.DuplicateRowCount++
	}
	if i.doneCount++; i.doneCount%batchSize == 0 || i.doneCount == rowCount {
		i.OnProgress(stage, i.doneCount, rowCount)
	}
}

func (i *importer) addRefusal(refusal Rejection) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.report.RefusedRowCount++
	i.OnRejection(refusal)
}

// parseImportReply returns the zero values after an error.
func parseImportReply(reply client.Reply) (status string, lineCount int64) {
	if fields, _ := reply.ToArray(); len(fields) == 2 {
		status, _ = fields[0].ToString()
		lineCount, _ = fields[1].AsInt64()
	}
	return status, lineCount
}

// listBlockOptions returns the option of CASCADE.IMPORT that keeps payments from an account until its history is complete.
func (i *importer) listBlockOptions() []string {
	switch {
	case i.PaymentsPath == "":
		return nil
	case i.AmendsHistory:
		return []string{"REBLOCK"}
	default:
		return []string{"BLOCK"}
	}
}

func (i *importer) sendAccounts(ctx context.Context) error {
	options := i.listBlockOptions()
	if i.ReplacesBalances {
		options = append(options, "REPLACE")
	}
	err := runLanes(ctx, i.cluster, func(_ context.Context, send func(request)) error {
		for _, next := range i.accounts {
			send(request{next.buildCommand(true, options...), func(reply client.Reply) {
				status, _ := parseImportReply(reply)
				refusal := getRefusal(reply.Error())
				next.status = status
				if next.isRejected, next.isNew = refusal != "", status == "ok" && !i.ReplacesBalances; strings.Contains(refusal, "imported before") {
					refusal += "; --replace-balances changes it"
				}
				i.finishRow("importing accounts", int64(len(i.accounts)), status, Rejection{i.AccountsPath, next.line, refusal})
			}})
		}
		return nil
	})
	if err == nil && i.report.RefusedRowCount > 0 && i.PaymentsPath != "" && !i.SkipsInvalid { // Their payments could not be added later.
		return i.stopAtRefusedAccounts(ctx)
	}
	return err
}

// stopAtRefusedAccounts returns the error of a run that sends no payment. It first unblocks the accounts whose history is complete.
// Only an account's own status proves that: another one may have been left by another run, or by an import of other files.
func (i *importer) stopAtRefusedAccounts(ctx context.Context) error {
	result := fmt.Errorf("the cluster has refused account_count=%d, so no payment was imported by this run; correct those rows, or leave them and their payments out with --skip-invalid", i.report.RefusedRowCount)
	if slices.ContainsFunc(i.accounts, wasUnblocking) {
		result = fmt.Errorf("%w\nthis run has unblocked the accounts that an earlier one was unblocking. An account that has had a payment since is among the refused", result)
	}
	return cmp.Or(i.unblockSelected(ctx, func(listed *account) bool { return wasUnblocking(listed) || listed.status == command.ImportReblocked }), result)
}

func wasUnblocking(listed *account) bool { return listed.status == command.ImportUnblocking }

// finishEarlierUnblocking follows a failed stage. Without AmendsHistory, this run has added no line to such accounts.
func (i *importer) finishEarlierUnblocking(ctx context.Context) error {
	if !i.SkipsInvalid || i.AmendsHistory || ctx.Err() != nil || !slices.ContainsFunc(i.accounts, wasUnblocking) {
		return nil
	}
	return i.unblockSelected(ctx, wasUnblocking)
}

func isAccepted(listed *account) bool { return !listed.isRejected }

func (i *importer) unblockAccounts(ctx context.Context) error {
	return i.unblockSelected(ctx, isAccepted)
}

// unblockSelected lets all accounts take credits before any may pay, so that no payment that has waited for its payer is declined for its payee.
func (i *importer) unblockSelected(ctx context.Context, isSelected func(*account) bool) error {
	i.doneCount = 0
	options := []string{"UNBLOCKCREDITS", "UNBLOCK"}
	for _, option := range options {
		err := runLanes(ctx, i.cluster, func(_ context.Context, send func(request)) error {
			for _, next := range i.accounts {
				if !isSelected(next) {
					i.finishRow("unblocking", int64(len(options)*len(i.accounts)), "", Rejection{})
					continue
				}
				send(request{next.buildCommand(false, option), func(reply client.Reply) {
					i.finishRow("unblocking", int64(len(options)*len(i.accounts)), "", Rejection{i.AccountsPath, next.line, getRefusal(reply.Error())})
				}})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkTotals reads every accepted account back: its balance, and that it has at least the lines that were sent.
func (i *importer) checkTotals(ctx context.Context) error {
	var mismatches []error
	for _, total := range i.report.Totals {
		total.StoredBalance = new(big.Int)
	}
	check := func(checked *account, isEqual bool, format string, values ...any) {
		const maxNamedCount = 10
		if !isEqual && len(mismatches) < maxNamedCount {
			mismatches = append(mismatches, fmt.Errorf("the check of account=%q has failed: %s", checked.Key, fmt.Sprintf(format, values...)))
		}
	}
	err := runLanes(ctx, i.cluster, func(_ context.Context, send func(request)) error {
		for _, next := range i.accounts {
			if next.isRejected {
				i.finishRow("checking totals", int64(len(i.accounts)), "", Rejection{})
				continue
			}
			send(request{[]string{"GET", next.Key}, func(reply client.Reply) {
				balance, err := reply.AsInt64()
				i.mutex.Lock()
				defer i.mutex.Unlock()
				check(next, err == nil && balance == next.Balance, "balance=%d error=%v, expected %d", balance, err, next.Balance)
				stored := i.report.Totals[next.Currency].StoredBalance
				stored.Add(stored, big.NewInt(balance))
			}})
			send(request{next.buildCommand(false, i.listBlockOptions()...), func(reply client.Reply) {
				status, lineCount := parseImportReply(reply)
				i.mutex.Lock()
				check(next, (status == "duplicate" || status == command.ImportUnblocking) && lineCount >= next.storedLineCount, "line_count=%d error=%v, expected %d", lineCount, reply.Error(), next.storedLineCount)
				i.mutex.Unlock()
				i.finishRow("checking totals", int64(len(i.accounts)), "", Rejection{})
			}})
		}
		return nil
	})
	return errors.Join(append(mismatches, err)...)
}
