package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/devtools/bench/manyshards"
)

const manyShardsHelp = `Send an open loop of payments between customers that have a hash tag each, time
each payment by itself, and then check every balance. With --cross-shard-percent 0
the same load stays within shards. It leaves its accounts and payments behind: do not
run it on production data.

On several machines, give each the same flags but for --generator-index and --report.
They wait for each other, share the load and the check, and "cascade bench merge" adds
up their reports.`

const manyShardsExamples = `  cascade bench many-shards --dir D --rate 10000
  cascade bench many-shards --dir D --seed 7 --generators 16 --generator-index 3 --report 3.json
  cascade bench many-shards --dir D --shards 0 --payee-shards 1 --cross-shard-percent 100 --fee-percent 100
  cascade bench many-shards --dir D --rate 20000 --overload-rate 100000 --duration 30s`

// manyShardsCommand holds the flags of `cascade bench many-shards`.
type manyShardsCommand struct {
	client     *clientFlags
	options    manyshards.Options
	churn      bench.Churn
	faultKinds []string
	reportPath string
}

func newManyShardsCommand() *cobra.Command {
	c := &manyShardsCommand{}
	command := &cobra.Command{
		Use:     "many-shards",
		Short:   "Measure payments between shards, from one or more load generators",
		Long:    manyShardsHelp,
		Example: manyShardsExamples,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return c.run(command) },
	}
	c.client = addClientFlags(command, time.Minute)
	flags, options := command.Flags(), &c.options
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the accounts and payments; use each once per cluster (default with one generator: random)")
	flags.IntVar(&options.GeneratorCount, "generators", 1, "`number` of load generators")
	flags.IntVar(&options.Index, "generator-index", 0, "`index` of this generator, from 0")
	flags.TimeVar(&options.Start, "start", time.Time{}, []string{time.RFC3339}, "`time` at which the warm-up ends (default: it begins once all generators are ready)")
	flags.Float64Var(&options.Rate, "rate", 40_000, "payments per second and payer shard, from all generators together")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "measured time")
	flags.DurationVar(&options.Warmup, "warmup", 5*time.Second, "unmeasured time before it")
	flags.IntSliceVar(&options.PayerShards, "shards", nil, "`indexes` of the payers' shards (default: all)")
	flags.IntSliceVar(&options.PayeeShards, "payee-shards", nil, "`indexes` of the shards to which payments cross (default: all)")
	flags.IntSliceVar(&options.WatchedShards, "watch-shards", nil, "report the payments that involve these `indexes` apart from the others")
	flags.IntVar(&options.AccountCount, "total-accounts", 1_000_000, "customers on all shards together")
	flags.BoolVar(&options.HasLedgerAccounts, "ledger", false, "pay between accounts with statements instead of plain balances")
	flags.Float64Var(&options.CrossShardPercent, "cross-shard-percent", 80, "`share` of the payments whose payee and fee account are on other shards")
	flags.Float64Var(&options.FeePercent, "fee-percent", 20, "`share` of the payments that are an ATOMIC with a fee leg")
	flags.Float64Var(&options.RefusedPercent, "refused-percent", 1, "`share` of the payments whose payee has no account")
	flags.Float64Var(&options.DuplicatePercent, "duplicate-percent", 0.5, "`share` of the payments that repeat a recent one")
	flags.BoolVar(&options.HasUniformPayeeShards, "uniform-payee-shards", false, "draw the payee's shard uniformly (default: Zipf 0.99 over the payees of all shards)")
	flags.BoolVar(&options.HasSingleFeeAccount, "single-fee-account", false, "credit every fee to one account (default: one on each shard)")
	flags.Float64Var(&options.OverloadRate, "overload-rate", 0, "rate that replaces --rate for a part of the run")
	flags.DurationVar(&options.OverloadAfter, "overload-after", 5*time.Second, "measured time before --overload-rate")
	flags.DurationVar(&options.OverloadDuration, "overload-duration", 10*time.Second, "time at --overload-rate")
	flags.DurationVar(&c.churn.ReparentInterval, "reparent-interval", 0, "time between each generator's re-parents (default: none)")
	flags.IntVar(&c.churn.SwitchoverCount, "switchovers", 0, "`number` of switchovers")
	flags.IntVar(&c.churn.FaultCount, "faults", 0, "`number` of faults; they need a dev cluster, or machines that run bench churn --host with the same --seed, --start, --duration and events")
	flags.StringSliceVar(&c.faultKinds, "fault-kinds", nil, fmt.Sprintf("`kinds` of faults (default %v)", bench.FaultKinds))
	flags.IntVar(&c.client.client.ConnectionCount, "connections", 2, "connections per primary")
	flags.DurationVar(&options.Tick, "tick", 500*time.Microsecond, "time between two sends of the payments that are due")
	flags.IntVar(&options.MaxInFlightCount, "max-in-flight", 100_000, "payments of one payer shard that may wait at once; further ones fail as unsent")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 10*time.Second, "time after the schedule's end at which waiting payments fail as unfinished")
	flags.DurationVar(&options.BarrierTimeout, "barrier-timeout", 3*time.Minute, "limit of each wait for the other generators, and of settling failed payments")
	flags.IntVar(&options.CheckInterval, "check-interval", 100, "read back one payment in `N`; balances always cover all")
	flags.StringVar(&c.reportPath, "report", "", "also write the JSON report to `file`")
	return command
}

func (c *manyShardsCommand) run(command *cobra.Command) error {
	defer load.ReduceGarbageCollection()()
	ctx := command.Context()
	if err := errors.Join(c.client.resolveOptions(ctx), c.resolveChurn(), tracepoint.StartClient()); err != nil {
		return err
	}
	c.options.Client, c.options.Log = c.client.client, command.ErrOrStderr()
	generator, err := manyshards.Open(ctx, c.options)
	if err != nil {
		return err
	}
	defer generator.Close()
	go bench.LogProcessorUse(ctx, c.options.Log, bench.Schedule{Start: generator.GetStart(), Duration: c.options.Duration})
	report, err := generator.Run(ctx)
	// The measurements survive a check that is killed.
	if err = errors.Join(err, writeJSONFile(c.reportPath, report)); err == nil {
		if err = generator.Check(ctx); err != nil {
			err = fmt.Errorf("check: %w", err)
		}
	}
	return errors.Join(err, writeManyShardsReport(command, report, c.reportPath, c.client.admin.isJSON))
}

// resolveChurn leaves a run without disruptions independent of the controllers.
func (c *manyShardsCommand) resolveChurn() error {
	if c.churn.ReparentInterval <= 0 && c.churn.SwitchoverCount <= 0 && c.churn.FaultCount <= 0 {
		return nil
	}
	for _, kind := range c.faultKinds {
		c.churn.FaultKinds = append(c.churn.FaultKinds, bench.EventKind(kind))
	}
	if len(c.faultKinds) == 0 {
		c.churn.FaultKinds = bench.FaultKinds
	}
	urls, httpClient, err := c.client.admin.resolveControllers()
	if err != nil {
		return err
	}
	c.options.Churn, c.options.Admin = &c.churn, adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	_, err = attachChurn(c.client.admin, &c.churn)
	return err
}

func writeManyShardsReport(command *cobra.Command, report *manyshards.Report, path string, isJSON bool) error {
	if isJSON {
		return errors.Join(writeJSONFile(path, report), writeJSON(command.OutOrStdout(), report))
	}
	return errors.Join(writeJSONFile(path, report), report.WriteText(command.OutOrStdout()))
}

func newBenchMergeCommand() *cobra.Command {
	var reportPath string
	command := &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Add up the reports of a many-shard run; fail unless every balance was correct",
		Example: "  cascade bench merge reports/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*manyshards.Report, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = new(manyshards.Report)
				if err := json.Unmarshal(content, reports[index]); err != nil {
					return fmt.Errorf("parse report=%s: %w", path, err)
				}
			}
			merged, err := manyshards.Merge(reports)
			if err != nil {
				return err
			}
			return errors.Join(writeManyShardsReport(command, merged, reportPath, false), merged.VerifyCheck())
		},
	}
	command.Flags().StringVar(&reportPath, "report", "", "also write the merged JSON report to `file`")
	return command
}
