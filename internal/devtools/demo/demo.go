// Package demo runs the main job once and narrates it: payments on a dev
// cluster, within and between shards, through a re-parent and a primary's death, with none lost.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
)

const (
	shardID = 0
	// ShardCount is the number of shards that Options.Cluster must have.
	ShardCount        = 2
	accountCount      = 5_000
	crossShardPercent = 80
	// loadInterval is how long payments run undisturbed before and after each step.
	loadInterval = 1500 * time.Millisecond
)

// Options configure Run.
type Options struct {
	// Cluster is healthy, and has a relay and a reader in its first shard.
	Cluster *devcluster.Cluster
	// Rate is in payments per second.
	Rate   float64
	Output io.Writer
	// PrintTree draws a shard's tree on Output.
	PrintTree func(adminapi.ShardStatus)
}

type demo struct {
	Options
	client *client.Client
}

// The payer of the narrated payment is on shard 1, and its payee on shardID.
const payerKey, payeeKey = "{bob}", "{alice}"

// Run returns an error if a step fails or any payment is missing or wrong.
// It leaves every node of the cluster running.
func Run(ctx context.Context, options Options) error {
	d := demo{Options: options}
	if err := d.printStatus(ctx); err != nil {
		return err
	}
	d.printf("\nSending %.0f payments/s between %d accounts, %d%% of them to the other shard.\nEach debit and credit is on three disks in two zones before the reply.\n",
		d.Rate, ShardCount*accountCount, crossShardPercent)
	benchOptions := bench.NewDevOptions(d.Cluster)
	benchOptions.AccountCount, benchOptions.HasCustomerTags, benchOptions.CrossShardPercent = accountCount, true, crossShardPercent
	payments, err := bench.Open(ctx, benchOptions)
	if err != nil {
		return fmt.Errorf("open accounts: %w", err)
	}
	defer payments.Close()
	if d.client, err = client.Connect(ctx, benchOptions.Client); err != nil {
		return err
	}
	defer d.client.Close()
	for key, balance := range map[string]string{payerKey: "100", payeeKey: "0"} {
		if reply, _ := d.client.Write(ctx, "SETNX", key, balance); reply.Error() != nil {
			return fmt.Errorf("open account key=%s: %w", key, reply.Error())
		}
	}
	run, err := payments.Start(ctx, bench.Schedule{Rate: d.Rate / ShardCount})
	if err != nil {
		return fmt.Errorf("start payments: %w", err)
	}
	err = d.runSteps(ctx, d.reparentReader, d.replacePrimary)
	result := run.Stop()
	if err != nil {
		return err
	}
	d.printResult(result)

	d.printf("\nReading back every payment and balance, and comparing the replicas.\n")
	check, err := payments.Check(ctx)
	if err != nil {
		return fmt.Errorf("verify payments: %w", err)
	}
	d.printf("  %s\n\n", check)
	return d.printStatus(ctx)
}

func (d demo) printf(format string, arguments ...any) { fmt.Fprintf(d.Output, format, arguments...) }

func (d demo) printStatus(ctx context.Context) error {
	status, err := d.Cluster.WaitForShard(ctx, shardID, func(status adminapi.ShardStatus) bool { return status.Converged })
	if err == nil {
		d.PrintTree(status)
	}
	return err
}

func (d demo) runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := waitForLoad(ctx); err != nil {
			return err
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	return waitForLoad(ctx)
}

func waitForLoad(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(loadInterval):
		return nil
	}
}

// reparentReader moves a reader under another reader.
func (d demo) reparentReader(ctx context.Context) error {
	status, err := d.Cluster.Admin.GetShardStatus(ctx, shardID)
	if err != nil {
		return err
	}
	var readers []adminapi.NodeStatus
	for _, node := range status.Nodes {
		if node.Role == shard.RoleReader {
			readers = append(readers, node)
		}
	}
	if len(readers) < 2 {
		return errors.New("the demo needs a shard with two readers")
	}
	child, parent, startTime := readers[1], readers[0], time.Now()
	d.printf("\nRe-parenting %s from %s to %s.\n", child.ID, child.Parent, parent.ID)
	request := adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{child.ID}, To: parent.ID, Reason: "demo"}
	if _, err := d.Cluster.Admin.Execute(ctx, request, nil); err != nil {
		return fmt.Errorf("re-parent node=%s: %w", child.ID, err)
	}
	d.printf("  done in %s, while payments continued\n", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// replacePrimary kills the primary, waits for its successor and restarts it.
func (d demo) replacePrimary(ctx context.Context) error {
	primary, err := d.Cluster.WaitForPrimary(ctx, shardID)
	if err != nil {
		return err
	}
	d.printf("\nKilling shard %d's primary, %s, with SIGKILL.\n", shardID, primary.ID)
	if err := d.Cluster.Kill(primary.ID); err != nil {
		return err
	}
	if err := d.payThroughFailover(ctx); err != nil {
		return err
	}
	status, err := d.Cluster.WaitForShard(ctx, shardID, func(status adminapi.ShardStatus) bool {
		return status.Writable && status.Primary != primary.ID
	})
	if err != nil {
		return fmt.Errorf("wait for a new primary: %w", err)
	}
	d.printf("  the voters fenced it and promoted %s in epoch %d\n", status.Primary, status.Epoch)
	if err := waitForLoad(ctx); err != nil {
		return err
	}
	if err := d.Cluster.StartProcesses(primary.ID); err != nil {
		return err
	}
	if err := d.Cluster.WaitUntilHealthy(ctx); err != nil {
		return fmt.Errorf("wait for node=%s to rejoin: %w", primary.ID, err)
	}
	d.printf("  restarted %s, which rejoined as a replica\n", primary.ID)
	return nil
}

// payThroughFailover pays an account of the shard whose primary has just died.
func (d demo) payThroughFailover(ctx context.Context) error {
	payment := client.Payment{Key: payerKey + ":" + client.NewPaymentID(), From: payerKey, To: payeeKey, Amount: 30}
	d.printf("  at once, on shard %d: %s\n", d.client.ShardIndex(payerKey), strings.Join(payment.Command(), " "))
	startTime := time.Now()
	receipt, err := d.client.Transfer(ctx, payment)
	if err != nil {
		return fmt.Errorf("pay during the failover: %w", err)
	}
	duration := time.Since(startTime).Round(time.Millisecond)
	balance, err := d.client.ReadAfter(ctx, receipt.CreditToken, "GET", payeeKey).AsInt64()
	if err != nil {
		return fmt.Errorf("read key=%s after token=%s: %w", payeeKey, receipt.CreditToken, err)
	}
	d.printf("  paid in %s: debited at %s, credited at %s; a replica shows %s with balance %d\n", duration, receipt.Token, receipt.CreditToken, payeeKey, balance)
	return nil
}

func (d demo) printResult(result bench.Result) {
	d.printf("\nThe client saw:\n")
	for _, event := range result.Events {
		d.printf("  write gap: %.0f ms between the last acknowledgement before epoch %d and the first in it\n", event.GapMs, event.NewEpoch)
	}
	d.printf("  %d payments, %d failed; latency p50 %.1f ms, p99 %.1f ms\n",
		result.Latency.Count, result.FailedCount, result.Latency.P50Ms, result.Latency.P99Ms)
}
