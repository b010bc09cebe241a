package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

const reconcileHelp = `Check, while payments go on, that each debit of a payment between shards is
credited, refunded or in transit, and that each credit has its debit. The exit
status is 0 only then.

A forced failover can lose one half of a payment. The two shards then accept no
further payments from that payer's shard to that payee's, and this command lists
each half payment. --repair replays each lost credit, and restores each lost debit
with its payment record, even if that overdraws the payer. It then lists the
overdrawn accounts. It is safe to interrupt and to repeat. With --dry-run it only
lists what it would repair.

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
	// RepairWarnings is nil unless a repair has succeeded.
	*channel.RepairWarnings
}

// halfPaymentList prints the half payments of a reconciliation, which are too many for the operation itself. With isJSON it collects them.
type halfPaymentList struct {
	output   io.Writer
	client   *adminapi.Client
	isJSON   bool
	payments []reconcile.HalfPayment
	// isListed has the channels whose loss has been read, or has failed with a part of err.
	isListed map[channel.ID]bool
	err      error
}

func newHalfPaymentList(command *cobra.Command, client *adminapi.Client, isJSON bool) *halfPaymentList {
	return &halfPaymentList{output: command.OutOrStdout(), client: client, isJSON: isJSON, payments: []reconcile.HalfPayment{}, isListed: map[channel.ID]bool{}}
}

// addLosses lists those of operation that are new. It returns the repaired ones among them, which no node lists any more.
func (l *halfPaymentList) addLosses(ctx context.Context, operation adminapi.Operation) (unlisted []reconcile.Loss) {
	for _, step := range operation.Steps {
		for _, loss := range cmp.Or(step.Reconciliation, new(adminapi.Reconciliation)).Losses {
			switch {
			case l.isListed[loss.ID]:
			case loss.IsRepaired:
				unlisted = append(unlisted, loss.Loss)
			default:
				l.isListed[loss.ID] = true
				if err := l.client.VisitHalfPayments(ctx, loss.Loss, l.addPayment); err != nil && l.err == nil {
					l.err = fmt.Errorf("list the half payments of channel=%s: %w", loss.ID, err)
				}
			}
		}
	}
	return unlisted
}

func (l *halfPaymentList) addPayment(payment reconcile.HalfPayment) {
	if l.isJSON {
		l.payments = append(l.payments, payment)
		return
	}
	label := "lost " + string(payment.Lost)
	if payment.IsReversal {
		label = "credit to reverse"
	}
	fmt.Fprintf(l.output, "%s: channel=%s key=%q from=%q to=%q amount=%d\n", label, payment.ID, payment.Key, payment.From, payment.To, payment.Amount)
}

// listBeforeRepair runs the check that precedes repair. A failure of that check is the repair's to report.
func (l *halfPaymentList) listBeforeRepair(ctx context.Context, repair adminapi.Request) error {
	check, err := l.client.Submit(ctx, adminapi.Request{Kind: adminapi.KindReconcile, Reason: repair.Reason, TimeoutMs: repair.TimeoutMs})
	if err != nil {
		return err
	}
	check, _ = l.client.Wait(ctx, check, nil)
	l.addLosses(ctx, check)
	return ctx.Err()
}

// printResult is printOperation with the list.
func (l *halfPaymentList) printResult(command *cobra.Command, operation adminapi.Operation) error {
	for _, loss := range l.addLosses(command.Context(), operation) {
		command.PrintErrf("warning: the payment_count=%d half payments of channel=%s are repaired, and were not listed before that\n", loss.Count, loss.ID)
	}
	warnings, err := l.readRepairWarnings(command, operation)
	if l.isJSON {
		return cmp.Or(writeJSON(l.output, reconcileResult{operation, l.payments, warnings}), l.err, err)
	}
	printErr := printOperation(l.output, operation, false)
	if warnings != nil {
		for _, overdraft := range warnings.Overdrafts {
			fmt.Fprintf(l.output, "warning: a repair has left a negative balance: account=%q balance=%d available=%d\n", overdraft.Account, overdraft.Balance, overdraft.Available)
		}
		for _, key := range warnings.Unrecorded {
			fmt.Fprintf(l.output, "warning: a restored debit has no record, because its key is in use or has expired: key=%q\n", key)
		}
		for _, key := range warnings.Skipped {
			fmt.Fprintf(l.output, "warning: a leg of a restored ATOMIC was not paid again, because a retry has paid or declined it, and that record is gone: key=%q\n", key)
		}
	}
	return cmp.Or(printErr, l.err, err)
}

// readRepairWarnings returns nil unless operation is a repair that has succeeded: any step may still credit an overdrawn account.
func (l *halfPaymentList) readRepairWarnings(command *cobra.Command, operation adminapi.Operation) (*channel.RepairWarnings, error) {
	if !operation.Request.Repair || operation.State != adminapi.StateSucceeded {
		return nil, nil
	}
	warnings := &channel.RepairWarnings{Overdrafts: []channel.Overdraft{}, Unrecorded: []string{}, Skipped: []string{}}
	for _, step := range operation.Steps {
		err := l.client.AppendRepairWarnings(command.Context(), step.Shard, warnings)
		if response, isResponse := errors.AsType[*jsonhttp.Error](err); isResponse && response.StatusCode == http.StatusForbidden {
			command.PrintErrln("warning: only an operator account can list the accounts that the repair has overdrawn")
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("the repair is complete; repeat the command to list the overdrawn accounts of shard=%d: %w", step.Shard, err)
		}
	}
	return warnings, nil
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
	}
	return lines
}
