package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/reconcile"
)

const reconcileHelp = `Check, while payments go on, that each debit of a payment between shards is
credited, refunded or in transit, and that each credit has its debit. The exit
status is 0 only then.

A forced failover can lose one half of a payment. The two shards then accept no
further payments from that payer's shard to that payee's, and this command lists
each half payment. --repair replays each lost credit, and restores each lost debit
with its payment record, even if that overdraws the payer. It is safe to interrupt
and to repeat. With --dry-run it only lists what it would repair.

The command also fails if a forced failover has left the two shards of a split
with different transactions from before it, and names their range. No repair finds
the half payments in those. Correct their balances, and then pass --accept-unshared.`

func newReconcileCommand() *cobra.Command {
	request := &adminapi.Request{Kind: adminapi.KindReconcile}
	command := runAsOperation(&cobra.Command{
		Use:   "reconcile",
		Short: "Check that payments between shards are whole, and repair them",
		Long:  reconcileHelp,
		Args:  cobra.NoArgs,
	}, request, func(request *adminapi.Request, _ []string, _ *adminFlags) error {
		if request.DryRun { // The check is the preview.
			request.Repair, request.AcceptUnshared, request.DryRun = false, 0, false
		}
		return nil
	})
	command.Flags().BoolVar(&request.Repair, "repair", false, "complete each half payment")
	command.Flags().IntVar(&request.AcceptUnshared, "accept-unshared", 0, "stop reporting the transactions that this `shard` and the source of its split do not share")
	return command
}

// reconcileResult is the output of `cascade reconcile --json`.
type reconcileResult struct {
	adminapi.Operation
	HalfPayments []reconcile.HalfPayment `json:"half_payments"`
}

// printReconciliation is printOperation with the list of half payments, which is too long for the operation itself.
func printReconciliation(ctx context.Context, output io.Writer, client *adminapi.Client, operation adminapi.Operation, isJSON bool) (err error) {
	result := reconcileResult{operation, []reconcile.HalfPayment{}}
	visit := func(payment reconcile.HalfPayment) {
		if isJSON {
			result.HalfPayments = append(result.HalfPayments, payment)
		} else {
			fmt.Fprintf(output, "lost %s: channel=%s key=%q from=%q to=%q amount=%d\n", payment.Lost, payment.ID, payment.Key, payment.From, payment.To, payment.Amount)
		}
	}
	for _, step := range operation.Steps {
		for _, loss := range cmp.Or(step.Reconciliation, new(adminapi.Reconciliation)).Losses {
			if err == nil {
				err = client.VisitHalfPayments(ctx, loss.Loss, visit)
			}
		}
	}
	if err != nil {
		err = fmt.Errorf("list the half payments: %w", err)
	}
	if isJSON {
		return cmp.Or(writeJSON(output, result), err)
	}
	return cmp.Or(printOperation(output, operation, false), err)
}

func describeReconciliation(report *adminapi.Reconciliation) []string {
	if report == nil {
		return nil
	}
	lines := []string{fmt.Sprintf("debited=%d credited=%d refunded=%d in_transit=%d", report.Debited, report.Credited, report.Refunded, report.InTransit)}
	if report.BlockedCount > 0 {
		lines = append(lines, fmt.Sprintf("%d refunds or promised credits wait for an account that has another type or would overflow", report.BlockedCount))
	}
	for _, loss := range report.Losses {
		state := "NOT REPAIRED"
		if loss.IsRepaired {
			state = "repaired"
		}
		lines = append(lines, fmt.Sprintf("%s: %d payments to shard %d with amount=%d have lost their %s", state, loss.Count, loss.Destination, loss.Amount, loss.Half))
		if len(loss.Overdrafts.Keys) > 0 {
			lines = append(lines, "warning: restored debits have left a negative balance in "+loss.Overdrafts.String())
		}
		if len(loss.Unrecorded.Keys) > 0 {
			lines = append(lines, "warning: restored debits have no record, because their key is in use or has expired: "+loss.Unrecorded.String())
		}
	}
	return lines
}
