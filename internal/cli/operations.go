package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
)

func newOperationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "operations",
		Short: "List, follow or cancel running operations",
		Long:  "List the running operations. An operation goes on when the command that started it is interrupted.",
		Args:  cobra.NoArgs,
	}
	flags := addAdminFlags(command)
	command.RunE = flags.runWithClient(func(command *cobra.Command, _ []string, client *adminapi.Client) error {
		operations, err := client.ListOperations(command.Context())
		if err != nil {
			return err
		}
		if flags.isJSON {
			return writeJSON(command.OutOrStdout(), adminapi.OperationList{Operations: operations})
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "ID\tAGE\tACTOR\tREQUEST")
		for _, operation := range operations {
			fmt.Fprintf(table, "%s\t%v\t%s\t%s\n", operation.Request.ID, time.Since(operation.StartedAt).Round(time.Second), operation.Actor, operation.Summary)
		}
		return table.Flush()
	})
	command.AddCommand(&cobra.Command{
		Use:   "wait ID",
		Short: "Show an operation's progress and wait for its result",
		Args:  cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, arguments []string, client *adminapi.Client) error {
			operation, err := client.GetOperation(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return waitForOperation(command, client, operation, newHalfPaymentList(command, client, flags.isJSON), flags.isJSON)
		}),
	}, &cobra.Command{
		Use:   "cancel ID",
		Short: "Stop an operation; the changes already made remain",
		Args:  cobra.ExactArgs(1),
		RunE: flags.runWithClient(func(command *cobra.Command, arguments []string, client *adminapi.Client) error {
			operation, err := client.Cancel(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if flags.isJSON {
				return writeJSON(command.OutOrStdout(), operation)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", operation.Summary, operation.Result)
			return err
		}),
	})
	return command
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
