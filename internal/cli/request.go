package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
)

// requestBuilder fills in a request from a command's arguments.
type requestBuilder func(request *adminapi.Request, arguments []string, flags *adminFlags) error

// runAsOperation makes command submit an operation, show its progress and wait
// for it. The command's own flags may be bound to fields of request.
func runAsOperation(command *cobra.Command, request *adminapi.Request, build requestBuilder) *cobra.Command {
	flags := addAdminFlags(command)
	var timeout time.Duration
	var isDetached bool
	if request.Kind != adminapi.KindVerify {
		command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check the request and print the changes, without making them")
	}
	command.Flags().StringVar(&request.Reason, "reason", "", "`text` for the audit log")
	command.Flags().StringVar(&request.ID, "id", "", "operation `name`; repeating it within an hour returns the first result (default: random)")
	command.Flags().DurationVar(&timeout, "timeout", request.GetTimeout(), "time after which the operation fails")
	command.Flags().BoolVar(&isDetached, "no-wait", false, "return once the operation is accepted")

	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if request.TimeoutMs = timeout.Milliseconds(); request.TimeoutMs <= 0 {
			return fmt.Errorf("--timeout=%v: expected at least 1ms", timeout)
		}
		if build != nil {
			return build(request, arguments, flags)
		}
		return nil
	}
	command.RunE = flags.runWithClient(func(command *cobra.Command, _ []string, client *adminapi.Client) error {
		halfPayments := newHalfPaymentList(command, client, flags.isJSON)
		if request.Kind == adminapi.KindReconcile && request.Repair && !isDetached {
			if err := halfPayments.listBeforeRepair(command.Context(), *request); err != nil {
				return err
			}
		}
		operation, err := submit(command.Context(), client, *request)
		if err != nil {
			return err
		}
		if request.Kind == adminapi.KindFailoverRegion && !request.DryRun && !isDetached {
			printPlan(command.ErrOrStderr(), operation)
		}
		if isDetached {
			return printOperation(command.OutOrStdout(), operation, flags.isJSON)
		}
		err = waitForOperation(command, client, operation, halfPayments, flags.isJSON)
		if err == nil && request.Kind == adminapi.KindBootstrap && !request.DryRun && !waitUntilReady(command.Context(), client) {
			command.PrintErrln("warning: the cluster is not ready yet; start its remaining processes, and check `cascade status`")
		}
		return err
	})
	return command
}

// submit waits for controllers that are not listening yet if the request is a
// bootstrap, which scripts run right after starting them.
func submit(ctx context.Context, client *adminapi.Client, request adminapi.Request) (adminapi.Operation, error) {
	const startTimeout, retryInterval = 10 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(startTimeout); ; {
		operation, err := client.Submit(ctx, request)
		if request.Kind != adminapi.KindBootstrap || !errors.Is(err, syscall.ECONNREFUSED) ||
			time.Now().After(deadline) || !wakeup.Sleep(ctx, retryInterval) {
			return operation, err
		}
	}
}

// runWithClient returns a cobra run function that gives run a client of the controllers.
func (f *adminFlags) runWithClient(run func(*cobra.Command, []string, *adminapi.Client) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		urls, httpClient, err := f.resolveControllers()
		if err != nil {
			return err
		}
		return run(command, arguments, adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}))
	}
}

// setShard is the requestBuilder of a command whose first argument, if any, is a shard.
func setShard(request *adminapi.Request, arguments []string, _ *adminFlags) (err error) {
	request.Shard, err = parseOptionalShard(arguments)
	return err
}

func parseOptionalShard(arguments []string) (*int, error) {
	if len(arguments) == 0 {
		return nil, nil
	}
	shard, err := strconv.Atoi(arguments[0])
	if err != nil || shard < 0 {
		return nil, fmt.Errorf("shard=%q: expected a shard number, from 0", arguments[0])
	}
	return &shard, nil
}

// setNodes is the requestBuilder of a command whose arguments are nodes.
func setNodes(request *adminapi.Request, arguments []string, _ *adminFlags) error {
	request.Nodes = arguments
	return nil
}

// waitForOperation writes progress to standard error and the result to standard output.
func waitForOperation(command *cobra.Command, client *adminapi.Client, operation adminapi.Operation, halfPayments *halfPaymentList, isJSON bool) error {
	shownDetails := make(map[int]string)
	operation, err := client.Wait(command.Context(), operation, func(operation adminapi.Operation) {
		finishedCount := 0
		for _, step := range operation.Steps {
			if step.State == adminapi.StateSucceeded || step.State == adminapi.StateFailed {
				finishedCount++
			}
		}
		for _, step := range operation.Steps {
			if step.State == adminapi.StateRunning && step.Detail != "" && step.Detail != shownDetails[step.Shard] {
				shownDetails[step.Shard] = step.Detail
				fmt.Fprintf(command.ErrOrStderr(), "[%d/%d] shard %d: %s\n", finishedCount, len(operation.Steps), step.Shard, step.Detail)
			}
		}
	})
	if operation.Request.Kind == adminapi.KindReconcile {
		return errors.Join(err, halfPayments.printResult(command, operation))
	}
	if printErr := printOperation(command.OutOrStdout(), operation, isJSON); err == nil {
		return printErr
	}
	return err
}

// printPlan writes what an accepted operation is about to do, and what that may lose.
func printPlan(output io.Writer, operation adminapi.Operation) {
	for _, step := range operation.Steps {
		for _, change := range step.Changes {
			fmt.Fprintf(output, "plan for shard %d: %s\n", step.Shard, change)
		}
	}
}

func printOperation(output io.Writer, operation adminapi.Operation, isJSON bool) error {
	if isJSON {
		return writeJSON(output, operation)
	}
	changeCount := 0
	for _, step := range operation.Steps {
		changeCount += len(step.Changes)
		prefix := fmt.Sprintf("shard %d: ", step.Shard)
		if step.State != adminapi.StateSucceeded && operation.State != adminapi.StatePlanned {
			prefix = fmt.Sprintf("shard %d (%s): ", step.Shard, step.State)
		}
		for _, line := range slices.Concat(step.Changes, describeVerification(step.Verification), describeReconciliation(step.Reconciliation), describeSplit(operation.Request, step.Split)) {
			fmt.Fprintln(output, prefix+line)
		}
	}
	switch operation.State {
	case adminapi.StatePlanned:
		fmt.Fprintf(output, "dry run: the request was planned, and none of its %d changes was made\n", changeCount)
	case adminapi.StateRunning:
		fmt.Fprintf(output, "running: follow it with `cascade operations wait %s`\n", operation.Request.ID)
	case adminapi.StateSucceeded:
		summary := "done in " + operation.FinishedAt.Sub(operation.StartedAt).Round(time.Millisecond).String()
		if changeCount == 0 || operation.Request.Kind == adminapi.KindDrain {
			summary += ": " + operation.Result
		}
		if fmt.Fprintln(output, summary); operation.Request.AcceptDataLoss {
			fmt.Fprintln(output, "if shards pay each other, now run `cascade reconcile --repair`")
		}
	}
	return nil
}

func describeVerification(report *adminapi.Verification) []string {
	if report == nil {
		return nil
	}
	lines := []string{fmt.Sprintf("%d replicas have hash %s and %d keys at %s", len(report.Matching), report.Hash, report.KeyCount, report.GTID)}
	for _, id := range slices.Sorted(maps.Keys(report.Divergent)) {
		lines = append(lines, fmt.Sprintf("%s DIFFERS: %s", id, report.Divergent[id]))
	}
	for _, id := range slices.Sorted(maps.Keys(report.Unverified)) {
		lines = append(lines, fmt.Sprintf("%s was not verified: %s", id, report.Unverified[id]))
	}
	for _, damage := range report.Damaged {
		lines = append(lines, "DAMAGED on every replica: "+damage)
	}
	return lines
}
