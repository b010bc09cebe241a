package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
)

const checkHelp = `Send payments and reads to every node, record each request and reply, and check
the record against the promises of docs/guarantees.md. Inject faults meanwhile by
any means, and end them before --duration does. An interrupt ends the load early.
With two or more shards and no --payment-retention, it also pays between them, and
checks that money is conserved. Its keys may move in a split; the nodes of their old
shard are then listed as not serving the last write.

The exit status is 0 if all promises held. The run leaves its payments behind,
under a new hash tag {check-...}.`

const checkExamples = `  cascade check --dir D --duration 60s & cascade dev fault --dir D pause s0-voter1
  cascade check --controller 10.0.0.1:10000 --duration 10m --record run.json.gz
  cascade check --dir D --gateway 127.0.0.1:6379 --user maintenance
  cascade check --from run.json.gz
  cascade check --from run.json.gz --read-back --dir restored`

// checkTimeout bounds the creation of the accounts, and the final read of the payments.
const checkTimeout = 5 * time.Minute

// checkCommand holds the flags of `cascade check`.
type checkCommand struct {
	admin                                          *adminFlags
	options                                        checker.Options
	limits                                         checker.Limits
	credentials                                    client.Options
	shards                                         []int
	duration, convergenceTimeout, reparentInterval time.Duration
	passwordFile, recordPath, inputPath            string
	readsBack                                      bool
}

func newCheckCommand() *cobra.Command {
	c := &checkCommand{options: checker.Options{HasStockClients: true}, limits: checker.DefaultLimits}
	command := &cobra.Command{
		Use:     "check",
		Short:   "Record clients' requests during faults and check every promise",
		Long:    checkHelp,
		Example: checkExamples,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return c.run(command) },
	}
	c.admin = addAdminFlags(command)
	flags := command.Flags()
	flags.DurationVar(&c.duration, "duration", 30*time.Second, "time under load")
	flags.Uint64Var(&c.options.Seed, "seed", 0, "seed of the operations (default: random)")
	flags.IntVar(&c.options.Rate, "rate", checker.DefaultRate, "operations per second for each primary; the record takes 1 KiB of memory for each")
	flags.IntVar(&c.options.MemoSize, "memo-size", 100, "`bytes` in each payment's memo")
	flags.IntSliceVar(&c.shards, "shards", nil, "`indexes` of the shards to check (default: all)")
	flags.StringSliceVar(&c.options.Gateways, "gateway", nil, "`addresses` of gateways without TLS, through which further clients send")
	flags.DurationVar(&c.options.PaymentRetention, "payment-retention", 0, "the cluster's payment_retention, less the error of the clocks (default: no payment may expire)")
	flags.DurationVar(&c.reparentInterval, "reparent-interval", 0, "time between moves of a random relay or reader (default: none)")
	flags.DurationVar(&c.limits.MaxWriteGap, "max-write-gap", c.limits.MaxWriteGap, "longest time without an acknowledged write (P4), or 0 for no limit")
	flags.DurationVar(&c.limits.MaxReparentGap, "max-reparent-gap", c.limits.MaxReparentGap, "the same from the first re-parent on (P5); use 0 if you inject faults")
	flags.DurationVar(&c.limits.MaxStaleness, "max-staleness", c.limits.MaxStaleness, "oldest write that a replica read may lack, or 0 for no limit")
	flags.DurationVar(&c.limits.MinGatewayOutage, "min-gateway-outage", c.limits.MinGatewayOutage, "shortest write gap in which a gateway may return errors, or 0 to allow all")
	flags.DurationVar(&c.convergenceTimeout, "convergence-timeout", 30*time.Second, "time for every node to serve the last write; later ones are listed")
	flags.StringVar(&c.credentials.Username, "user", config.DefaultUser, "client account `name`")
	flags.StringVar(&c.passwordFile, "user-password-file", "", "`file` with the client account's password (default: the one in --dir)")
	flags.StringVar(&c.recordPath, "record", "check-record.json.gz", "`file` for the record")
	flags.StringVar(&c.inputPath, "from", "", "check the record in `file` instead of making one")
	flags.BoolVar(&c.readsBack, "read-back", false, "with --from, read the recorded writes from the cluster again, such as a restored one")
	return command
}

func (c *checkCommand) run(command *cobra.Command) (err error) {
	var records []*checker.Record
	switch {
	case c.readsBack:
		records, err = c.readBackShards(command.Context())
	case c.inputPath != "":
		records, err = checker.LoadRecords(c.inputPath)
	default:
		records, err = c.recordShards(command)
	}
	if err != nil {
		return err
	}
	var reports []*checker.Report
	for _, record := range records {
		report := checker.Check(record, c.limits)
		reports = append(reports, report)
		if len(report.Violations) > 0 {
			err = errors.Join(err, fmt.Errorf("shard=%d broke its promises: violation_counts=%v", report.Shard, report.ViolationCounts))
		}
		if !c.admin.isJSON {
			fmt.Fprintln(command.OutOrStdout(), report)
		}
	}
	if c.admin.isJSON {
		return errors.Join(err, writeJSON(command.OutOrStdout(), reports))
	}
	return err
}

func (c *checkCommand) connectToCluster(ctx context.Context) (admin *adminapi.Client, status adminapi.Status, err error) {
	urls, httpClient, err := c.admin.resolveControllers()
	if err := errors.Join(err, c.admin.resolveClientCredentials(&c.credentials, c.passwordFile)); err != nil {
		return nil, status, err
	}
	admin = adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient})
	status, err = admin.GetStatus(ctx)
	return admin, status, err
}

func (c *checkCommand) buildOptions(status adminapi.Status, shard int) checker.Options {
	options := c.options
	options.Shard, options.ShardCount, options.FollowsSplits = shard, len(status.Shards), len(status.Spares) > 0
	if len(status.Shards[0].Slots) > 0 { // Release 0.4.0 reports none.
		options.SlotsByShard = make(map[int]hashslot.Ranges)
		for _, other := range status.Shards {
			options.SlotsByShard[other.ID] = other.Slots
		}
	}
	options.TLS, options.Username, options.Password = c.credentials.TLS, c.credentials.Username, c.credentials.Password
	shardStatus, _ := status.FindShard(shard)
	for _, node := range shardStatus.Nodes {
		options.Nodes = append(options.Nodes, checker.Node{ID: node.ID, Address: node.Address})
	}
	return options
}

// readBackShards returns the records of --from with the cluster's present state as their final one.
func (c *checkCommand) readBackShards(ctx context.Context) ([]*checker.Record, error) {
	if c.inputPath == "" {
		return nil, errors.New("--read-back needs --from")
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	records, loadErr := checker.LoadRecords(c.inputPath)
	_, status, err := c.connectToCluster(ctx)
	if err := errors.Join(loadErr, err); err != nil {
		return nil, err
	}
	for _, record := range records {
		if _, found := status.FindShard(record.Shard); !found {
			return nil, fmt.Errorf("cannot read shard=%d from a cluster with shard_count=%d", record.Shard, len(status.Shards))
		}
		if err := checker.ReadBack(ctx, c.buildOptions(status, record.Shard), record); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// recordShards records all shards at once, and saves the records even if one is incomplete.
func (c *checkCommand) recordShards(command *cobra.Command) ([]*checker.Record, error) {
	admin, status, err := c.connectToCluster(command.Context())
	if err != nil {
		return nil, err
	}
	if len(c.shards) == 0 {
		for _, shard := range status.Shards {
			c.shards = append(c.shards, shard.ID)
		}
	}
	if len(c.shards) == 0 || slices.ContainsFunc(c.shards, func(shard int) bool { _, found := status.FindShard(shard); return !found }) {
		return nil, fmt.Errorf("cannot check shards=%v of a cluster with shard_count=%d", c.shards, len(status.Shards))
	}
	if len(c.shards) > 1 {
		c.options.PayeeShards = c.shards
	}
	if c.options.Seed == 0 {
		c.options.Seed = rand.Uint64()
	}
	fmt.Fprintf(command.ErrOrStderr(), "recording shards=%v for duration=%v with seed=%d into %s\n", c.shards, c.duration, c.options.Seed, c.recordPath)
	records, errs := make([]*checker.Record, len(c.shards)), make([]error, len(c.shards))
	var group sync.WaitGroup
	for index, shard := range c.shards {
		group.Go(func() {
			records[index], errs[index] = c.recordShard(command.Context(), admin, c.buildOptions(status, shard))
		})
	}
	group.Wait()
	records = slices.DeleteFunc(records, func(record *checker.Record) bool { return record == nil })
	return records, errors.Join(errors.Join(errs...), checker.SaveRecords(c.recordPath, records))
}

func (c *checkCommand) recordShard(ctx context.Context, admin *adminapi.Client, options checker.Options) (*checker.Record, error) {
	startContext, cancelStart := context.WithTimeout(ctx, checkTimeout)
	defer cancelStart()
	recorder, err := checker.StartRecorder(startContext, options)
	if err != nil {
		return nil, err
	}
	loadContext, cancelLoad := context.WithTimeout(ctx, c.duration)
	defer cancelLoad()
	var movedNodes []string
	random := rand.New(rand.NewPCG(options.Seed, 0))
	if c.reparentInterval > 0 && wakeup.Sleep(loadContext, c.reparentInterval) {
		// A stall can outlast its move, so the time between the moves counts too.
		recorder.MarkReparent(func() {
			for ; loadContext.Err() == nil; wakeup.Sleep(loadContext, c.reparentInterval) {
				// A fault may make a move fail, which breaks no promise.
				if nodeID, _ := recorder.ReparentRandomNode(loadContext, admin, random); nodeID != "" && !slices.Contains(movedNodes, nodeID) {
					movedNodes = append(movedNodes, nodeID)
				}
			}
		})
	}
	<-loadContext.Done()
	ctx, cancelFinish := context.WithTimeout(context.WithoutCancel(ctx), c.convergenceTimeout+checkTimeout)
	defer cancelFinish()
	for _, nodeID := range movedNodes {
		// The planner refuses this for a node that is down, and repairs that one itself.
		_, _ = admin.Submit(ctx, adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{nodeID}, To: adminapi.ToAuto})
	}
	return recorder.Finish(ctx, c.convergenceTimeout)
}
