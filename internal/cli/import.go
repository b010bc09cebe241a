package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"example.com/cascade/internal/tools/importer"
	"example.com/cascade/internal/tools/ledgerfile"
)

// importCommand holds the flags of `cascade import`.
type importCommand struct {
	*clientFlags
	options            importer.Options
	encoding, timeZone string
	isDryRun           bool
}

func newImportCommand() *cobra.Command {
	c := &importCommand{}
	command := &cobra.Command{
		Use:   "import --accounts FILE [--payments FILE]",
		Short: "Load accounts and their past payments from CSV or JSON lines",
		Long: `Open the accounts of one file with their balances, and add the payments of
another as their history, which moves no money. Both files are checked before
anything is written. Every step is safe to repeat, so the same command resumes
an import that was interrupted. Until it ends, its accounts take no payment.

Accounts have the columns key, balance, and optionally currency, floor and frozen.
Payments have key, from, to, amount, time, and optionally memo, status and currency.`,
		Example: `  cascade import --dir demo --accounts accounts.csv --payments payments.csv \
    --account-key '{$id}' --payment-key '{$from}:payment:$id' --decimals 2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.run(command) },
	}
	c.clientFlags = addClientFlags(command, time.Minute)
	flags, options := command.Flags(), &c.options
	flags.StringVar(&options.AccountsPath, "accounts", "", "`file` of the accounts, with their present balances")
	flags.StringVar(&options.PaymentsPath, "payments", "", "`file` of their past payments")
	flags.StringVar(&options.AccountKeyTemplate, "account-key", "$id", "`template` of an account's key; $id stands for its key in the files")
	flags.StringVar(&options.PaymentKeyTemplate, "payment-key", "$id", "`template` of a payment's key, from $id and $from")
	flags.StringToStringVar(&options.AccountHeaders, "account-column", nil, "`NAME=HEADER` for a column of the accounts with another header; an empty one ignores it")
	flags.StringToStringVar(&options.PaymentHeaders, "payment-column", nil, "the same `NAME=HEADER` for the payments")
	flags.StringVar(&options.DefaultCurrency, "currency", "", "`code` of the accounts whose row has none")
	flags.IntVar(&options.Numbers.DecimalCount, "decimals", 0, "`number` of decimal places of the smallest unit: with 2, 12.50 is 1250 (default: amounts are integers in that unit)")
	flags.BoolVar(&options.Numbers.HasDecimalComma, "decimal-comma", false, "read amounts such as 1.234,50")
	flags.BoolVar(&options.Numbers.HasDecimalPoint, "decimal-point", false, "confirm that 1.200 has a fraction, and 1,200 has thousands")
	flags.StringVar(&options.Backslash, "backslash", "", "literal or escape, the `meaning` of a backslash in CSV; PostgreSQL's text format has escapes")
	flags.BoolVar(&options.IsVerbatim, "verbatim", false, "accept keys and currencies that look like totals, rounded numbers or misspellings")
	flags.StringVar(&c.timeZone, "time-zone", "", "`zone` of the times that name none, such as UTC or Europe/Berlin")
	flags.StringVar(&options.Times.DateOrder, "date-order", "", "dmy or mdy, the `order` of dates that end with their year")
	flags.StringVar(&c.encoding, "encoding", "", "`name` of the encoding of files without a byte order mark (default: UTF-8)")
	flags.BoolVar(&options.SkipsInvalid, "skip-invalid", false, "import the other rows if some are invalid")
	flags.BoolVar(&options.ReplacesBalances, "replace-balances", false, "change imported accounts that have had no payment since")
	flags.BoolVar(&options.AmendsHistory, "amend-history", false, "add payments to accounts whose import has ended, which can change their past balances")
	flags.BoolVar(&c.isDryRun, "dry-run", false, "only check the files; needs no cluster")
	command.MarkFlagsMutuallyExclusive("decimal-comma", "decimal-point")
	_ = command.MarkFlagRequired("accounts") // It exists.
	return command
}

func (c *importCommand) resolveOptions(command *cobra.Command) (err error) {
	const maxDecimalCount = 18
	options := &c.options
	if options.Numbers.HasDecimals = command.Flags().Changed("decimals"); options.Numbers.DecimalCount < 0 || options.Numbers.DecimalCount > maxDecimalCount {
		return fmt.Errorf("--decimals=%d is not from 0 to %d", options.Numbers.DecimalCount, maxDecimalCount)
	}
	if !slices.Contains([]string{"", "dmy", "mdy"}, options.Times.DateOrder) {
		return fmt.Errorf("--date-order=%q is neither dmy nor mdy", options.Times.DateOrder)
	}
	if !slices.Contains([]string{"", ledgerfile.BackslashLiteral, ledgerfile.BackslashEscape}, options.Backslash) {
		return fmt.Errorf("--backslash=%q is neither literal nor escape", options.Backslash)
	}
	if c.timeZone != "" {
		if options.Times.Location, err = time.LoadLocation(c.timeZone); err != nil {
			return fmt.Errorf("--time-zone: %w", err)
		}
	}
	if c.encoding != "" {
		if options.Encoding, err = htmlindex.Get(c.encoding); err != nil {
			return fmt.Errorf("--encoding=%q: %w", c.encoding, err)
		}
	}
	if !c.isDryRun {
		options.Connect = c.connect
	}
	return errors.Join(ledgerfile.Accounts.CheckNames(options.AccountHeaders), ledgerfile.Payments.CheckNames(options.PaymentHeaders))
}

func (c *importCommand) run(command *cobra.Command) error {
	const maxListedCount = 10_000
	if err := c.resolveOptions(command); err != nil {
		return err
	}
	bar, rejections, startedAt := newProgressBar(command.ErrOrStderr()), []importer.Rejection{}, time.Now()
	c.client.ConnectionCount, c.options.OnProgress = 8, bar.showProgress
	c.options.OnRejection = func(rejection importer.Rejection) {
		if len(rejections) < maxListedCount {
			rejections = append(rejections, rejection)
		}
		bar.clearLine()
		fmt.Fprintln(command.ErrOrStderr(), replaceControlCharacters(fmt.Sprintf("%s:%d: %s", rejection.Path, rejection.Line, rejection.Reason)))
	}
	c.options.OnColumns = func(path string, used, ignored []string) {
		bar.clearLine()
		fmt.Fprintln(command.ErrOrStderr(), replaceControlCharacters(fmt.Sprintf("%s has the columns %.40q, and ignored ones %.40q", path, used, ignored)))
	}
	report, err := importer.Run(command.Context(), c.options)
	if bar.clearLine(); c.admin.isJSON {
		return errors.Join(err, writeJSON(command.OutOrStdout(), struct {
			importer.Report
			Rejections []importer.Rejection `json:"rejections"`
		}{report, rejections}))
	}
	if rowCount := report.NewRowCount + report.DuplicateRowCount; rowCount > 0 {
		fmt.Fprintf(command.OutOrStdout(), "imported %d rows in %v, of which %d were there before\n", rowCount, time.Since(startedAt).Round(time.Millisecond), report.DuplicateRowCount)
	} else if err != nil {
		return err
	}
	return errors.Join(err, printImportTotals(command.OutOrStdout(), report))
}

func printImportTotals(output io.Writer, report importer.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CURRENCY\tACCOUNTS\tPAYMENTS\tPAID\tBALANCE IN THE FILE\tIN THE CLUSTER")
	for _, currency := range slices.Sorted(maps.Keys(report.Totals)) {
		total, stored := report.Totals[currency], "not read"
		if total.StoredBalance != nil {
			stored = total.StoredBalance.String()
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%s\n", currency, total.AccountCount, total.PaymentCount, total.PaidAmount, total.Balance, stored)
	}
	return table.Flush()
}
