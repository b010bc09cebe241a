package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/ledgerfile"
)

// inputFile is one of the two files, whose rows become values of T.
type inputFile[T any] struct {
	*importer
	path    string
	schema  ledgerfile.Schema
	dialect ledgerfile.Dialect
	// parse is called concurrently.
	parse func(ledgerfile.Row) T
}

func (i *importer) getPaymentsFile() inputFile[payment] {
	return inputFile[payment]{i, i.PaymentsPath, ledgerfile.Payments, ledgerfile.Dialect{Headers: i.PaymentHeaders}, i.parsePayment}
}

// visitRows fails if the file has changed since its first pass. onProgress may be nil.
func (f inputFile[T]) visitRows(ctx context.Context, visit func(line int, value T), onProgress func(offset, size int64)) error {
	const reportInterval = 4096
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return fmt.Errorf("file=%s is read several times, so it must be a regular file: %w", f.path, cmp.Or(err, os.ErrInvalid))
	}
	if f.firstInfos[f.path] == nil {
		f.firstInfos[f.path] = info
	}
	if err := checkUnchanged(file, f.firstInfos[f.path]); err != nil {
		return err
	}
	rowCount := 0
	f.dialect.Encoding, f.dialect.Backslash = f.Encoding, f.Backslash
	for row, err := range parseRows(ledgerfile.ReadRows(file, f.schema, f.dialect), f.parse) {
		if errors.Is(err, ledgerfile.ErrEmpty) && f.manifest != nil { // JSON lines have no header. The manifest has the number of rows.
			break
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("read file=%s: %w", f.path, err)
		}
		visit(row.Line, row.value)
		if rowCount++; rowCount%reportInterval == 0 && onProgress != nil {
			offset, _ := file.Seek(0, io.SeekCurrent) // A regular file has one.
			onProgress(offset, info.Size())
		}
	}
	return checkUnchanged(file, info)
}

func checkUnchanged(file *os.File, first fs.FileInfo) error {
	info, err := file.Stat()
	if err == nil && (!os.SameFile(info, first) || info.Size() != first.Size() || !info.ModTime().Equal(first.ModTime())) {
		err = fmt.Errorf("file=%s has changed during the import", file.Name())
	}
	return err
}

// checkRows is the first pass. It reports the columns, the progress, and each row for which add returns an error.
func (f inputFile[T]) checkRows(ctx context.Context, stage string, add func(T) error) (rowCount int64, err error) {
	var columnErr error
	f.dialect.OnColumns = func(used, ignored []string) {
		f.mutex.Lock() // The reader has its own goroutine.
		defer f.mutex.Unlock()
		if f.manifest != nil && len(ignored) > 0 && len(f.dialect.Headers) == 0 {
			columnErr = fmt.Errorf("read file=%s: an export has no header=%.40q; %s", f.path, ignored[0], editedExportAdvice)
		}
		if f.OnColumns != nil {
			f.OnColumns(f.path, used, ignored)
		}
	}
	err = f.visitRows(ctx, func(line int, value T) {
		rowCount++
		if err := add(value); err != nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.report.InvalidRowCount++
			f.OnRejection(Rejection{f.path, line, err.Error()})
		}
	}, func(offset, size int64) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.OnProgress(stage, offset, size)
	})
	return rowCount, cmp.Or(err, columnErr)
}

func (i *importer) parseAmount(name, text string) (int64, error) {
	amount, err := i.Numbers.ParseAmount(text)
	if err != nil {
		return 0, fmt.Errorf("%s=%w", name, err)
	}
	return amount, nil
}

// checkFiles reads both files without writing. It finds the invalid rows, and each account's balance before its history.
func (i *importer) checkFiles(ctx context.Context) (err error) {
	if i.manifest, err = readManifest(i.AccountsPath); err != nil {
		return err
	}
	if err := i.checkAccountsFile(ctx); err != nil || i.PaymentsPath == "" {
		return err
	}
	checker := &paymentChecker{importer: i, firstRows: map[xxh3.Uint128]firstRow{}}
	rowCount, err := i.getPaymentsFile().checkRows(ctx, "reading payments", checker.addPayment)
	if err != nil {
		return err
	}
	if i.manifest != nil && isExportFile(i.PaymentsPath, "payments") && filepath.Dir(i.PaymentsPath) == filepath.Dir(i.AccountsPath) {
		err = checkExportedRowCount(rowCount, i.manifest.PaymentCount)
	} else if i.firstInfos[i.PaymentsPath].Size() == 0 {
		err = ledgerfile.ErrEmpty
	}
	return i.wrapFileError(i.PaymentsPath, cmp.Or(err, checker.checkStatusLines()), &checker.rounding)
}

func (i *importer) checkAccountsFile(ctx context.Context) error {
	var rounding roundingDetector
	file := inputFile[ledgerfile.Row]{i, i.AccountsPath, ledgerfile.Accounts, ledgerfile.Dialect{Headers: i.AccountHeaders, DefaultCurrency: i.DefaultCurrency}, func(row ledgerfile.Row) ledgerfile.Row { return row }}
	rowCount, err := file.checkRows(ctx, "reading accounts", func(row ledgerfile.Row) error {
		if row.Err == nil {
			rounding.addID(row.Fields[ledgerfile.AccountKey])
		}
		return i.addAccount(row)
	})
	if err != nil {
		return err
	}
	if i.manifest != nil {
		var expectedCount int64
		for _, total := range i.manifest.Totals {
			expectedCount += cmp.Or(total, new(exporter.Total)).AccountCount
		}
		err = checkExportedRowCount(rowCount, expectedCount)
	}
	return i.wrapFileError(i.AccountsPath, err, &rounding)
}

// wrapFileError returns err, or else that of rounded ids, with the file's path.
func (i *importer) wrapFileError(path string, err error, rounding *roundingDetector) error {
	if !i.IsVerbatim {
		err = cmp.Or(err, rounding.checkIDs())
	}
	if err != nil {
		return fmt.Errorf("read file=%s: %w", path, err)
	}
	return nil
}

// visitMovedPayments visits the rows that have changed a balance, invalid ones included, in the order of the file.
func (i *importer) visitMovedPayments(ctx context.Context, visit func(payment)) error {
	return i.getPaymentsFile().visitRows(ctx, func(line int, next payment) {
		if next.effect == effectMoved && !i.repeatedLines[line] {
			visit(next)
		}
	}, nil)
}

// visitSortedPayments visits those rows oldest first. Only a file in another order is held in memory.
func (i *importer) visitSortedPayments(ctx context.Context, visit func(payment)) error {
	if !i.isUnsorted {
		return i.visitMovedPayments(ctx, visit)
	}
	unsorted := make([]payment, 0, i.movedCount)
	err := i.visitMovedPayments(ctx, func(next payment) { unsorted = append(unsorted, next) })
	// A file that lists the newest payment first does so within one time too.
	direction := 1
	if slices.IsSortedFunc(unsorted, func(a, b payment) int { return comparePaymentTimes(b, a) }) {
		direction = -1
	}
	slices.SortFunc(unsorted, func(a, b payment) int {
		return cmp.Or(comparePaymentTimes(a, b), direction*cmp.Compare(a.line, b.line))
	})
	for index := 0; index < len(unsorted) && err == nil; index++ {
		visit(unsorted[index])
		err = context.Cause(ctx)
	}
	return err
}
