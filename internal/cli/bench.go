package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/bench"
	"example.com/cascade/internal/testing/bench/load"
	"example.com/cascade/internal/testing/devcluster"
)

const benchHelp = `Send payments, measure them at the client, then check every acknowledged
payment, every balance and that all replicas agree. It overwrites the keys
a:{N}:*, and leaves its payments behind: do not run it on production data.

Scenarios:
  steady    an open loop at --rate; latency counts from the scheduled send (default)
  capacity  a closed loop
  search    the highest rate with p99 <= 10 ms, in runs of --duration each
  cold      100,000/s for an hour on 50 million accounts, with 1% declines and
            duplicates of payments of any age
  churn     40,000/s for 600 s with a re-parent every second, a switchover per
            minute and, on a dev cluster, two primary failures per minute. Inject
            faults into other clusters yourself; they are listed as unplanned.`

const benchExamples = `  cascade bench --dir D --rate 40000
  cascade bench churn --dir D --report churn.json
  cascade bench capacity --dir D --operation set --value-size 100000 --accounts 1000
  cascade bench --dir D --connections 10000 --batch-size 1 --rate 40000`

// benchCommand holds the flags of `cascade bench`.
type benchCommand struct {
	admin        *adminFlags
	options      bench.Options
	schedule     bench.Schedule
	churn        bench.Churn
	faultKinds   []string
	zone         string
	passwordFile string
	reportPath   string
}

func newBenchCommand() *cobra.Command {
	c := &benchCommand{}
	command := &cobra.Command{
		Use:       "bench [steady|capacity|search|cold|churn]",
		Short:     "Measure a cluster and verify every payment",
		Long:      benchHelp,
		Example:   benchExamples,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"steady", "capacity", "search", "cold", "churn"},
		RunE: func(command *cobra.Command, arguments []string) error {
			return c.run(command, append(arguments, "steady")[0])
		},
	}
	c.admin = addAdminFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&c.options.Client.Addresses, "address", nil, "client `addresses` of nodes (default: from the controllers)")
	flags.StringVar(&c.options.Client.Username, "user", config.DefaultUser, "client account `name`")
	flags.StringVar(&c.passwordFile, "user-password-file", "", "`file` with the client account's password (default: the one in --dir)")
	flags.StringVar(&c.zone, "zone", "", "connect through the emulated links of this dev cluster `zone` (default: directly)")
	flags.StringVar(&c.options.Client.Region, "region", "", "`region` for --operation token-read (default: the voters')")
	flags.IntSliceVar(&c.options.Shards, "shards", nil, "`indexes` of the shards to load (default: all)")
	flags.StringVar((*string)(&c.options.Operation), "operation", "payment", "payment, get, set or token-read")
	flags.IntVar(&c.options.AccountCount, "accounts", 1_000_000, "accounts or keys per shard; cold has its own default")
	flags.IntVar(&c.options.ValueSize, "value-size", 100, "`bytes` per value for get, set and token-read")
	flags.Uint64Var(&c.options.Seed, "seed", 0, "seed of the payments and faults; use each once per cluster (default: random)")
	flags.IntVar(&c.options.Client.ConnectionCount, "connections", 8, "connections per primary")
	flags.IntVar(&c.options.MaxBatchSize, "batch-size", 0, "most requests sent together; 1 turns pipelining off (default: up to 128)")
	flags.IntVar(&c.schedule.PipelineDepth, "pipeline-depth", 16, "batches in flight per connection in a closed loop")
	flags.Float64Var(&c.schedule.Rate, "rate", 0, "requests per second and shard (default 5000; churn: 40000)")
	flags.DurationVar(&c.schedule.Duration, "duration", 0, "measured time (default 10s; churn: 600s)")
	flags.DurationVar(&c.schedule.Warmup, "warmup", 2*time.Second, "unmeasured time before each run")
	flags.Float64Var(&c.schedule.TokenReadRate, "token-reads", 1000, "token reads per second over all readers")
	flags.DurationVar(&c.churn.ReparentInterval, "reparent-interval", time.Second, "churn: time between re-parents, or 0 for none")
	flags.IntVar(&c.churn.SwitchoverCount, "switchovers", 0, "churn: number of switchovers (default: one per 60 s)")
	flags.IntVar(&c.churn.FaultCount, "faults", 0, "churn: number of primary failures (default: one per 30 s on a dev cluster)")
	flags.StringSliceVar(&c.faultKinds, "fault-kinds", nil, fmt.Sprintf("churn: `kinds` of failures (default: all of %v)", bench.FaultKinds))
	flags.IntVar(&c.options.CheckInterval, "check-interval", 1, "read back every `N`th payment; balances always cover all")
	flags.BoolVar(&c.options.AllowsExpiry, "allow-expiry", false, "accept payments that have expired, and do not check stored tokens")
	flags.StringVar(&c.reportPath, "report", "", "also write the JSON report, with its time series, to `file`")
	return command
}

func (c *benchCommand) run(command *cobra.Command, scenario string) error {
	defer load.ReduceGarbageCollection()()
	ctx := command.Context()
	c.options.Log = command.ErrOrStderr()
	if err := errors.Join(c.admin.resolveClientCredentials(&c.options.Client, c.passwordFile), c.resolveCluster()); err != nil {
		return err
	}
	c.applyScenario(command, scenario)
	environment, err := load.MeasureEnvironment(c.admin.directory)
	if err != nil {
		return err
	}
	benchmark, err := bench.Open(ctx, c.options)
	if err != nil {
		return err
	}
	defer benchmark.Close()
	report := benchmark.NewReport(scenario, environment)
	if err := c.measure(ctx, benchmark, report); err != nil {
		return err
	}
	if !c.admin.isJSON {
		if err := printRuns(command, report); err != nil {
			return err
		}
	}
	report.Check, err = benchmark.Check(ctx)
	if err != nil {
		report.CheckError = err.Error()
		err = fmt.Errorf("check: %w", err)
	} else if !c.admin.isJSON {
		_, err = fmt.Fprintln(command.OutOrStdout(), report.Check)
	}
	return errors.Join(err, c.writeReport(command, report))
}

// resolveCluster finds the controllers, and the supervisor of a dev cluster.
func (c *benchCommand) resolveCluster() error {
	hasControllers := c.admin.directory != "" || len(c.admin.controllers) > 0
	if hasControllers || len(c.options.Client.Addresses) == 0 {
		urls, httpClient, err := c.admin.resolveControllers()
		if err != nil {
			return err
		}
		c.options.Admin = adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	}
	if c.admin.directory != "" {
		cluster, err := devcluster.Attach(c.admin.directory)
		if err != nil && !errors.Is(err, devcluster.ErrNotRunning) {
			return err
		}
		c.churn.Cluster = cluster
	}
	if c.zone == "" {
		return nil
	}
	if c.churn.Cluster == nil {
		return fmt.Errorf("--zone=%s needs the --dir of a running dev cluster", c.zone)
	}
	dial, err := c.churn.Cluster.NewZoneDialer(c.zone)
	c.options.Client.Dial = dial
	return err
}

// applyScenario fills in the defaults that depend on the scenario.
func (c *benchCommand) applyScenario(command *cobra.Command, scenario string) {
	switch scenario {
	case "steady":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 5000)
	case "cold":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 100_000)
		c.schedule.Duration = cmp.Or(c.schedule.Duration, time.Hour)
		if c.options.IsCold = true; !command.Flags().Changed("accounts") {
			c.options.AccountCount = 50_000_000
		}
	case "churn":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 40_000)
		c.schedule.Duration = cmp.Or(c.schedule.Duration, 600*time.Second)
		c.schedule.Churn = &c.churn
	default:
		c.schedule.Rate = 0
	}
	c.schedule.Duration = cmp.Or(c.schedule.Duration, 10*time.Second)
	if !command.Flags().Changed("switchovers") {
		c.churn.SwitchoverCount = int(c.schedule.Duration / time.Minute)
	}
	if !command.Flags().Changed("faults") && c.churn.Cluster != nil {
		c.churn.FaultCount = int(2 * c.schedule.Duration / time.Minute)
	}
	for _, kind := range c.faultKinds {
		c.churn.FaultKinds = append(c.churn.FaultKinds, bench.EventKind(kind))
	}
	if len(c.faultKinds) == 0 {
		c.churn.FaultKinds = slices.Clone(bench.FaultKinds)
	}
}

func (c *benchCommand) measure(ctx context.Context, benchmark *bench.Bench, report *bench.Report) (err error) {
	if report.Scenario == "search" {
		report.HighestRate, report.Runs, err = benchmark.Search(ctx, c.schedule)
		return err
	}
	result, err := benchmark.Run(ctx, c.schedule)
	report.Runs = []bench.Result{result}
	return err
}

func printRuns(command *cobra.Command, report *bench.Report) error {
	if report.Scenario != "search" {
		return report.Runs[0].WriteText(command.OutOrStdout())
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "capacity %.0f/s; highest rate with p99 <= %d ms: %.0f/s per shard\n",
		report.Runs[0].AchievedRate, load.TargetP99Ms, report.HighestRate)
	return err
}

func (c *benchCommand) writeReport(command *cobra.Command, report *bench.Report) error {
	if c.admin.isJSON {
		if err := writeJSON(command.OutOrStdout(), report); err != nil {
			return err
		}
	}
	if c.reportPath == "" {
		return nil
	}
	file, err := os.Create(c.reportPath)
	if err != nil {
		return err
	}
	return errors.Join(writeJSON(file, report), file.Close())
}
