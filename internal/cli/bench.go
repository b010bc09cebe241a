package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

const benchHelp = `Send payments, measure them at the client, then check every acknowledged
payment, every balance and that all replicas agree. It creates accounts
a:{N}:*, and leaves them and its payments behind: do not run it on production data.

Scenarios:
  steady    an open loop at --rate; latency counts from the scheduled send (default)
  capacity  a closed loop
  search    the highest rate with p99 <= 10 ms, in runs of --duration each
  cold      100,000/s for an hour on 50 million accounts, with 1% declines and
            duplicates of payments of any age
  churn     40,000/s for 600 s with a re-parent every second, a switchover per
            minute and two primary failures per minute
  mixed     churn at 10,000/s on each shard, with a hash tag for each customer and 80%
            of the payments to another shard; each lasts until its credit has committed
  gray      the load of churn and its re-parents, with two impairments of 10 s per minute,
            on the primary and another voter in turn
  stall     40,000/s for 60 s, while each voter's host is stopped for 10 to 100 ms
            about once a second
  direct    40,000/s for 120 s from 50 default go-redis cluster clients; every 30 s
            a switchover to a voter that has not led, or with --fault-kinds a fault
  split     40,000/s for 30 s on two hash tags; after 3 s each shard is split between
            them, which needs spare hosts
  overload  1,000/s while another account offers twice its capacity; needs
            accounts, as in a dev cluster with --secure

"cascade bench many-shards" times each payment by itself, with fee legs and refusals,
from any number of machines.

Faults need a dev cluster, or --start. With --start, run the same command on every
machine, adding --host: it starts that machine's processes and injects their faults.`

const benchExamples = `  cascade bench --dir D --rate 40000
  cascade bench churn --dir D --report churn.json
  cascade bench churn --dir D --atomic-rate 1000 --large-write-rate 1
  cascade bench mixed --dir D --gateway 127.0.0.1:6379 --library go-redis
  cascade bench gray --dir D --seed 1 --start 2030-01-01T12:00:00Z --host db1
  cascade bench capacity --dir D --operation set --value-size 100000 --accounts 1000 --user maintenance
  cascade bench --dir D --connections 10000 --batch-size 1 --rate 40000`

// benchCommand holds the flags of `cascade bench`.
type benchCommand struct {
	admin        *adminFlags
	devCluster   *devcluster.Cluster // Nil unless one runs in --dir.
	options      bench.Options
	schedule     bench.Schedule
	churn        bench.Churn
	overload     bench.Overload
	machine      devcluster.MachineOptions
	faultKinds   []string
	stalls       string
	zone         string
	passwordFile string
	reportPath   string
}

func newBenchCommand() *cobra.Command {
	c := &benchCommand{}
	command := &cobra.Command{
		Use:       "bench [steady|capacity|search|cold|churn|mixed|gray|stall|direct|split|overload]",
		Short:     "Measure a cluster and verify every payment",
		Long:      benchHelp,
		Example:   benchExamples,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"steady", "capacity", "search", "cold", "churn", "mixed", "gray", "stall", "direct", "split", "overload"},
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
	flags.StringVar((*string)(&c.options.Operation), "operation", "payment", "payment, get, token-read, or set, which needs the role read_write")
	flags.IntVar(&c.options.AccountCount, "accounts", 1_000_000, "accounts or keys per shard; cold has its own default")
	flags.IntVar(&c.options.CrossShardPercent, "cross-shard-percent", 0, "give each account its own hash tag, and send this `share` of the payments to another shard (mixed: 80)")
	flags.IntVar(&c.options.ValueSize, "value-size", 100, "`bytes` per value for get, set and token-read")
	flags.Uint64Var(&c.options.Seed, "seed", 0, "seed of the payments and faults; use each once per cluster (default: random)")
	flags.IntVar(&c.options.Client.ConnectionCount, "connections", 8, "connections per primary")
	flags.IntVar(&c.options.MaxBatchSize, "batch-size", 0, "most requests sent together; 1 turns pipelining off (default: up to 128)")
	flags.IntVar(&c.schedule.PipelineDepth, "pipeline-depth", 16, "batches in flight per connection in a closed loop")
	flags.Float64Var(&c.schedule.Rate, "rate", 0, "requests per second and shard (default 5000; churn: 40000)")
	flags.DurationVar(&c.schedule.Duration, "duration", 0, "measured time (default 10s; churn: 600s)")
	flags.DurationVar(&c.schedule.Warmup, "warmup", 2*time.Second, "unmeasured time before each run")
	flags.Float64Var(&c.schedule.TokenReadRate, "token-reads", 1000, "token reads per second over all readers")
	flags.Float64Var(&c.schedule.AtomicRate, "atomic-rate", 0, "further ATOMIC transactions per second and shard, each with a condition and two payments")
	flags.Float64Var(&c.schedule.LargeWriteRate, "large-write-rate", 0, "further such transactions per second and shard that also write 768 KiB")
	flags.DurationVar(&c.churn.ReparentInterval, "reparent-interval", time.Second, "churn: time between re-parents, or 0 for none")
	flags.IntVar(&c.churn.SwitchoverCount, "switchovers", 0, "churn: number of switchovers (default: one per 60 s)")
	flags.IntVar(&c.churn.FaultCount, "faults", 0, "churn, gray: number of faults (default: one per 30 s)")
	flags.StringSliceVar(&c.faultKinds, "fault-kinds", nil, fmt.Sprintf("`kinds` of faults (churn: %v; gray: %v)", bench.FaultKinds, bench.GrayKinds))
	flags.StringVar(&c.stalls, "stalls", string(bench.StallsIndependent), "stall: independent, or serial for one stopped host at a time")
	flags.BoolVar(&c.churn.StopsControllers, "without-controllers", false, "churn: kill all controllers for the run, so no re-parents or switchovers")
	flags.BoolVar(&c.churn.IsPassive, "passive", false, "churn: leave re-parents and switchovers to another load generator of the same shards")
	flags.StringVar((*string)(&c.overload.Kind), "overload-kind", string(bench.FloodWrites), "overload: writes, or reads or retries of old payments")
	flags.StringVar(&c.overload.User, "overload-user", "maintenance", "overload: `name` of the other account, whose password is in --dir")
	flags.IntVar(&c.overload.ConnectionCount, "overload-connections", 8, "overload: connections of the other account")
	flags.Float64Var(&c.overload.Factor, "overload-factor", 2, "overload: its rate, as a multiple of its capacity")
	flags.TimeVar(&c.schedule.Start, "start", time.Time{}, []string{time.RFC3339}, "`time` at which measurement and faults start on separate machines")
	flags.StringVar(&c.machine.Host, "host", "", "send no load, but run the processes of this `host` and inject their faults; needs root")
	flags.TextVar(&c.machine.Subnet, "subnet", netip.Prefix{}, "IPv4 `prefix` of all machines, whose packets --host may delay or drop")
	flags.BoolVar(&c.machine.HasRealDisks, "real-disks", false, "with --host, emulate no disk: a power loss keeps unsynced writes, and disk faults fail")
	flags.StringVar(&c.machine.Binary, "binary", "", "`path` of the build that --host runs (default: this one)")
	flags.StringVar(&c.options.GatewayAddress, "gateway", "", "send payments to the gateway at this loopback `address`")
	flags.StringVar((*string)(&c.options.Library), "library", "", "client of the payments: cascade, or an untuned valkey-go (default with --gateway) or go-redis")
	flags.IntVar(&c.options.PoolCount, "pools", 50, "`number` of go-redis clients, each with a default pool")
	flags.IntVar(&c.options.CheckInterval, "check-interval", 1, "read back every `N`th payment; balances always cover all")
	flags.BoolVar(&c.options.HasTimeOrderedIDs, "uuidv7", false, "end each payment key in a UUIDv7, as the setting payment_ids: uuidv7 requires")
	flags.BoolVar(&c.options.HasAccounts, "ledger", false, "pay between accounts with statements instead of plain balances; needs a cluster without an earlier run")
	flags.BoolVar(&c.options.AllowsExpiry, "allow-expiry", false, "accept payments that have expired, and do not check stored tokens")
	flags.StringVar(&c.reportPath, "report", "", "also write the JSON report, with its time series, to `file`")
	command.MarkFlagsRequiredTogether("host", "subnet")
	command.AddCommand(newManyShardsCommand(), newBenchMergeCommand())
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
	if hasStart := !c.schedule.Start.IsZero(); hasStart && (c.options.Seed == 0 || c.churn.Config == nil) || c.machine.Host != "" && !hasStart {
		return errors.New("--host needs --start, and --start needs --seed and --dir")
	}
	if c.machine.Host != "" {
		c.machine.Directory = c.admin.directory
		return bench.RunMachine(ctx, c.options, c.machine, c.schedule)
	}
	if !c.schedule.Start.IsZero() {
		c.schedule.EchoHosts = c.listVoterHosts()
	}
	environment, err := load.MeasureEnvironment(c.admin.directory)
	if err := errors.Join(err, tracepoint.StartClient()); err != nil {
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

// listVoterHosts returns the hosts of the first loaded shard's voters.
func (c *benchCommand) listVoterHosts() (hosts []string) {
	for _, node := range c.churn.Config.Nodes {
		if node.Role == shard.RoleVoter && node.Shard == append(c.options.Shards, 0)[0] {
			hosts = append(hosts, node.Host)
		}
	}
	return hosts
}

// resolveCluster finds the controllers, and the supervisor of a dev cluster.
func (c *benchCommand) resolveCluster() (err error) {
	hasControllers := c.admin.directory != "" || len(c.admin.controllers) > 0
	if hasControllers || len(c.options.Client.Addresses) == 0 {
		urls, httpClient, err := c.admin.resolveControllers()
		if err != nil {
			return err
		}
		c.options.Admin = adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	}
	if c.devCluster, err = attachChurn(c.admin, &c.churn); err != nil || c.zone == "" {
		return err
	}
	if c.devCluster == nil {
		return fmt.Errorf("--zone=%s needs the --dir of a running dev cluster", c.zone)
	}
	c.options.Client.Dial, err = c.devCluster.NewZoneDialer(c.zone)
	return err
}

// attachChurn gives churn the cluster file of --dir, if any, and returns the dev cluster that runs there, or nil.
func attachChurn(admin *adminFlags, churn *bench.Churn) (*devcluster.Cluster, error) {
	if admin.directory == "" {
		return nil, nil
	}
	cluster, err := devcluster.Attach(admin.directory)
	if err != nil && !errors.Is(err, devcluster.ErrNotRunning) {
		return nil, err
	}
	if cluster != nil {
		churn.Injector = cluster
	}
	churn.Config, err = admin.loadCluster()
	return cluster, err
}

// applyScenario fills in the defaults that depend on the scenario.
func (c *benchCommand) applyScenario(command *cobra.Command, scenario string) {
	for _, kind := range c.faultKinds {
		c.churn.FaultKinds = append(c.churn.FaultKinds, bench.EventKind(kind))
	}
	if c.options.HasCustomerTags = command.Flags().Changed("cross-shard-percent"); scenario == "mixed" {
		if !c.options.HasCustomerTags {
			c.options.HasCustomerTags, c.options.CrossShardPercent = true, 80
		}
		c.schedule.Rate, scenario = cmp.Or(c.schedule.Rate, 10_000), "churn"
	}
	switch scenario {
	case "steady":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 5000)
	case "overload":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 1000)
	case "cold":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 100_000)
		c.schedule.Duration = cmp.Or(c.schedule.Duration, time.Hour)
		if c.options.IsCold = true; !command.Flags().Changed("accounts") {
			c.options.AccountCount = 50_000_000
		}
	case "churn", "gray":
		c.schedule.Rate = cmp.Or(c.schedule.Rate, 40_000)
		c.schedule.Duration = cmp.Or(c.schedule.Duration, 600*time.Second)
		c.schedule.Churn = &c.churn
	case "stall":
		c.schedule.Rate, c.schedule.Duration = cmp.Or(c.schedule.Rate, 40_000), cmp.Or(c.schedule.Duration, time.Minute)
		c.schedule.Churn, c.churn.Stalls, c.churn.ReparentInterval = &c.churn, bench.Stalls(c.stalls), 0
		return
	case "split":
		c.schedule.Rate, c.schedule.Duration = cmp.Or(c.schedule.Rate, 40_000), cmp.Or(c.schedule.Duration, 30*time.Second)
		c.options.SplitsShards = true
		return
	case "direct":
		c.applyDirectRun()
		return
	default:
		c.schedule.Rate = 0
	}
	c.schedule.Duration = cmp.Or(c.schedule.Duration, 10*time.Second)
	c.applyChurnDefaults(command, scenario)
}

func (c *benchCommand) applyDirectRun() {
	const eventInterval = 30 * time.Second
	c.options.Library = cmp.Or(c.options.Library, bench.LibraryGoRedis)
	c.schedule.Rate = cmp.Or(c.schedule.Rate, 40_000)
	c.schedule.Duration = cmp.Or(c.schedule.Duration, 4*eventInterval)
	c.schedule.Churn, c.churn.RotatesPrimary, c.churn.ReparentInterval = &c.churn, true, 0
	if eventCount := int(c.schedule.Duration / eventInterval); len(c.faultKinds) > 0 {
		c.churn.FaultCount = cmp.Or(c.churn.FaultCount, eventCount)
	} else {
		c.churn.SwitchoverCount = cmp.Or(c.churn.SwitchoverCount, eventCount)
	}
}

func (c *benchCommand) applyChurnDefaults(command *cobra.Command, scenario string) {
	if c.churn.StopsControllers {
		c.churn.ReparentInterval = 0
	} else if !command.Flags().Changed("switchovers") && scenario == "churn" {
		c.churn.SwitchoverCount = int(c.schedule.Duration / time.Minute)
	}
	if !command.Flags().Changed("faults") && (c.devCluster != nil || !c.schedule.Start.IsZero()) {
		c.churn.FaultCount = int(2 * c.schedule.Duration / time.Minute)
	}
	switch {
	case len(c.faultKinds) > 0:
	case scenario == "gray":
		c.churn.FaultKinds = bench.GrayKinds
	default:
		c.churn.FaultKinds = bench.FaultKinds
	}
}

func (c *benchCommand) measure(ctx context.Context, benchmark *bench.Bench, report *bench.Report) (err error) {
	if report.Scenario == "search" {
		report.HighestRate, report.Runs, err = benchmark.Search(ctx, c.schedule)
		return err
	}
	if report.Scenario == "overload" {
		credentials := client.Options{Username: c.overload.User}
		if err := c.admin.resolveClientCredentials(&credentials, ""); err != nil {
			return err
		}
		c.overload.Password = credentials.Password
		result, err := benchmark.RunOverload(ctx, c.schedule, c.overload)
		report.Runs = []bench.Result{result}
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
	return writeJSONFile(c.reportPath, report)
}

// writeJSONFile does nothing if path is empty.
func writeJSONFile(path string, report any) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(writeJSON(file, report), file.Close())
}
