package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// runner measures one peer.
type runner struct {
	connectionOptions
	accountCount     int
	rate             float64
	warmup, duration time.Duration
	override         shape
	reportPath       string

	system    system
	db        database
	workload  *load.Workload
	generator load.Generator
	report    bench.Report
}

func newRunCommand() *cobra.Command {
	r := &runner{connectionOptions: connectionOptions{loadingSessionCount: 4}}
	command := &cobra.Command{
		Use:   "run SYSTEM steady|capacity|search",
		Short: fmt.Sprintf("Measure a new cluster of one of %v, then check its balances", slices.Sorted(maps.Keys(systems))),
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return r.run(command.Context(), arguments[0], arguments[1])
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&r.addresses, "address", nil, "the primary's `address`; all five for tigerbeetle, and for a failover of valkey or etcd")
	flags.IntVar(&r.sessionCount, "sessions", 0, "tigerbeetle: number of client sessions, which the connections share (default: 1 for steady, otherwise 2)")
	flags.IntVar(&r.accountCount, "accounts", 1_000_000, "number of accounts")
	flags.Float64Var(&r.rate, "rate", 40_000, "payments per second in the steady scenario; a search also runs it if it is below the capacity")
	flags.DurationVar(&r.warmup, "warmup", 2*time.Second, "unmeasured time before each run")
	flags.DurationVar(&r.duration, "duration", 10*time.Second, "measured time of each run")
	flags.IntVar(&r.override.connectionCount, "connections", 0, "number of connections (default: tuned per system)")
	flags.IntVar(&r.override.batchSize, "batch-size", 0, "most payments pipelined on a connection (default: tuned per system)")
	flags.StringVar(&r.reportPath, "report", "", "write a JSON report in the format of cascade bench to `file`")
	return command
}

func (r *runner) run(ctx context.Context, systemName, scenario string) error {
	defer load.ReduceGarbageCollection()()
	if !slices.Contains([]string{"steady", "capacity", "search"}, scenario) {
		return fmt.Errorf("scenario=%q: expected steady, capacity or search", scenario)
	}
	// One session has the lowest latency, and two have the highest capacity (journal/tigerbeetle.md).
	if scenario == "steady" {
		r.sessionCount = cmp.Or(r.sessionCount, 1)
	}
	r.sessionCount = cmp.Or(r.sessionCount, 2)
	if err := r.prepare(ctx, systemName); err != nil {
		return err
	}
	r.report.Scenario = scenario
	switch scenario {
	case "steady":
		r.measure(ctx, r.rate)
	case "capacity":
		r.measure(ctx, 0)
	case "search":
		capacity := r.measure(ctx, 0).AchievedRate
		if capacity > r.rate {
			r.measure(ctx, r.rate)
		}
		r.report.HighestRate = load.SearchRate(capacity, func(rate float64) bool { return r.measure(ctx, rate).MeetsTarget() })
		fmt.Printf("highest rate with p99 <= %d ms: %.0f/s\n", load.TargetP99Ms, r.report.HighestRate)
	}
	start, sentCount := time.Now(), r.generator.SentCount()
	keyCount, err := checkState(ctx, r.db, r.workload, sentCount)
	if err != nil {
		r.report.CheckError = err.Error()
	} else {
		r.report.Check = bench.Check{PaymentCount: int(sentCount), KeyCount: keyCount, Seconds: time.Since(start).Seconds()}
		fmt.Printf("%d payments and %d balances verified\n", sentCount, keyCount)
	}
	return errors.Join(err, r.writeReport())
}

func (r *runner) prepare(ctx context.Context, systemName string) (err error) {
	var isKnown bool
	if r.system, isKnown = systems[systemName]; !isKnown || len(r.addresses) == 0 || r.accountCount < 2 {
		return fmt.Errorf("system=%q, addresses=%v, accounts=%d: expected one of %v, an address and at least 2 accounts",
			systemName, r.addresses, r.accountCount, slices.Sorted(maps.Keys(systems)))
	}
	r.report = bench.Report{
		Version: bench.ReportVersion, Operation: bench.OperationPayment, Seed: rand.Uint64() >> 11,
		ShardCount: 1, AccountCount: r.accountCount,
	}
	if r.report.Environment, err = load.MeasureEnvironment(""); err != nil {
		return err
	}
	r.workload, r.generator.Send = load.NewWorkload(r.report.Seed, r.accountCount), r.send
	if r.db, err = r.system.open(r.connectionOptions); err != nil {
		return err
	}
	primaryIndex, err := waitForPrimary(ctx, r.db)
	if err != nil {
		return fmt.Errorf("wait for the cluster at addresses=%v: %w", r.addresses, err)
	}
	workerCount := cmp.Or(r.override.connectionCount, max(r.system.closedLoop.connectionCount, r.system.openLoop.connectionCount))
	if err := r.db.prepare(ctx, r.accountCount, workerCount); err != nil {
		return fmt.Errorf("load accounts: %w", err)
	}
	fmt.Printf("load starts at %s with primary_index=%d\n", time.Now().UTC().Format(time.RFC3339Nano), primaryIndex)
	return nil
}

func (r *runner) send(ctx context.Context, batch load.Batch) load.Outcome {
	payments := make([]load.Payment, batch.Count)
	for offset := range payments {
		payments[offset] = r.workload.Payment(batch.First + uint64(offset))
	}
	if err := r.db.transfer(ctx, batch.Worker, payments); err != nil {
		return load.Outcome{FailedCount: batch.Count, Err: err}
	}
	return load.Outcome{}
}

// measure does one run, which is a closed loop if rate is 0.
func (r *runner) measure(ctx context.Context, rate float64) load.Result {
	tuned := r.system.openLoop
	if rate == 0 {
		tuned = r.system.closedLoop
	}
	r.generator.WorkerCount = cmp.Or(r.override.connectionCount, tuned.connectionCount)
	r.generator.MaxBatchSize = cmp.Or(r.override.batchSize, tuned.batchSize)
	r.report.ConnectionCount, r.report.MaxBatchSize = r.generator.WorkerCount, r.generator.MaxBatchSize
	recorder := load.NewRecorder(r.warmup, r.duration)
	r.generator.Run(ctx, rate, recorder)
	result := bench.Result{Result: recorder.Summarize(rate)}
	_ = result.WriteText(os.Stdout) // The report file is the record.
	r.report.Runs = append(r.report.Runs, result)
	return result.Result
}

func (r *runner) writeReport() error {
	if r.reportPath == "" {
		return nil
	}
	contents, err := json.MarshalIndent(r.report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(r.reportPath, contents, 0o644)
}
