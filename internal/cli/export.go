package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/tools/exporter"
)

func newExportCommand() *cobra.Command {
	var options exporter.Options
	command := &cobra.Command{
		Use:   "export --to DIRECTORY",
		Short: "Write the accounts and payments of all shards at one consistent cut",
		Long: `Write every balance and every retained payment that has moved money, while the
cluster runs. No credit is in the files without its debit. manifest.json is
written last, with the totals, and the tokens after which "cascade changes"
continues. The command reads from replicas, and a read-only account suffices.`,
		Example: `  cascade export --dir demo --to export-2027-01-31`,
		Args:    cobra.NoArgs,
	}
	c, flags := addClientFlags(command, time.Minute), command.Flags()
	flags.StringVar(&options.Directory, "to", "", "new or empty `directory` for the files")
	flags.StringVar((*string)(&options.Format), "format", "csv", "csv or jsonl")
	flags.BoolVar(&options.OmitsPayments, "accounts-only", false, "write no payments file")
	flags.StringVar(&c.client.Region, "region", "", "`region` whose replicas to prefer (default: the voters')")
	_ = command.MarkFlagRequired("to") // It exists.
	command.RunE = func(command *cobra.Command, _ []string) error {
		bar := newProgressBar(command.ErrOrStderr())
		options.Connect, options.OnProgress = c.connect, bar.showProgress
		manifest, err := exporter.Run(command.Context(), options)
		if bar.clearLine(); err != nil {
			return err
		} else if c.admin.isJSON {
			return writeJSON(command.OutOrStdout(), manifest)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "exported %d payments, with %d pending, up to the tokens %s\n", manifest.PaymentCount, manifest.PendingCount, strings.Join(manifest.Tokens, " "))
		fmt.Fprintln(table, "CURRENCY\tACCOUNTS\tBALANCE\tIN TRANSIT")
		for _, currency := range slices.Sorted(maps.Keys(manifest.Totals)) {
			total := manifest.Totals[currency]
			fmt.Fprintf(table, "%s\t%d\t%v\t%v\n", cmp.Or(currency, "(plain)"), total.AccountCount, total.Balance, total.InTransit)
		}
		return table.Flush()
	}
	return command
}
