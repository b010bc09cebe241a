package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/tools/inspect"
)

type inspectFlags struct {
	directory    string
	shardID      int
	sources      []string
	first, last  uint64
	tailCount    uint64
	key          string
	skipsRemoved bool
	isSummary    bool
	isJSON       bool
}

func newInspectCommand() *cobra.Command {
	var f inspectFlags
	command := &cobra.Command{
		Use:   "inspect {DATA_DIRECTORY | --dir DIRECTORY NODE | --dir DIRECTORY --shard SHARD}",
		Short: "Print a node's log, and its discarded and errant transactions",
		Long: `Print the transactions in a node's data directory. The node may be running.

The sources are the log, whose last transactions on a voter may be uncommitted;
discarded transactions, which a failover has finally excluded; errant ones,
which the node had applied outside the shard's history; and undecided ones,
which are in the history or were never acknowledged. The output contains
payment data.

With --shard, ask every node of a running shard for its discarded and errant
transactions, and print each once. That is the list to reconcile after a forced
failover. A payment in it still exists if a client's retry has paid it under
another GTID. The command fails, after printing the list, if it may be
incomplete.`,
		Example: `  cascade inspect /var/lib/cascade/s0-voter1 --tail 10
  cascade inspect --dir demo s0-voter1 --source discarded,errant --json
  cascade inspect --dir demo s0-voter1 --key '{acct}:alice'
  cascade inspect --dir demo --shard 0 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			switch hasShard := command.Flags().Changed("shard"); {
			case hasShard && len(arguments) == 0:
				return errors.Join(f.printExcluded(command.Context(), output), output.Flush())
			case !hasShard && len(arguments) == 1:
				return errors.Join(f.run(command, arguments[0], output), output.Flush())
			}
			return errors.New("expected one of a data directory, a node and --shard")
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "`directory` with the cluster file that locates NODE")
	flags.IntVar(&f.shardID, "shard", 0, "merge the discarded and errant transactions of all nodes of this `shard`")
	flags.BoolVar(&f.skipsRemoved, "skip-removed", false, "with --shard, succeed without the old voters that were removed after a forced failover")
	flags.StringSliceVar(&f.sources, "source", nil, "print only these `sources`: log, discarded, errant, undecided")
	flags.Uint64Var(&f.first, "first", 0, "first `sequence` to print")
	flags.Uint64Var(&f.last, "last", 0, "last `sequence` to print")
	flags.Uint64Var(&f.tailCount, "tail", 0, "start this `count` of sequences before the end of the log")
	flags.StringVar(&f.key, "key", "", "print only transactions that write a key containing this `text`")
	flags.BoolVar(&f.isSummary, "summary", false, "print no transactions")
	flags.BoolVar(&f.isJSON, "json", false, "print JSON Lines: the summary, then one transaction a line")
	command.MarkFlagsMutuallyExclusive("first", "tail")
	for _, name := range []string{"source", "tail", "summary"} {
		command.MarkFlagsMutuallyExclusive("shard", name)
	}
	return command
}

func (f *inspectFlags) run(command *cobra.Command, target string, output io.Writer) error {
	for _, source := range f.sources {
		if !slices.Contains(inspect.Sources, inspect.Source(source)) {
			return fmt.Errorf("--source=%q: expected one of %v", source, inspect.Sources)
		}
	}
	path, err := f.resolvePath(target)
	if err != nil {
		return err
	}
	directory, err := inspect.Open(datadir.Layout{FS: vfs.Default, Path: path})
	if err != nil {
		return err
	}
	if err := f.printLine(output, directory.Summary); err != nil || f.isSummary {
		return err
	}
	filter := f.buildFilter()
	if end := directory.Summary.History.Last().Sequence; f.tailCount > 0 {
		filter.First = end + 1 - min(gtid.Sequence(f.tailCount), end)
	}
	for _, source := range inspect.Sources {
		if len(f.sources) > 0 && !slices.Contains(f.sources, string(source)) {
			continue
		}
		err := directory.Visit(source, filter, func(transaction inspect.Transaction) error {
			return errors.Join(f.printLine(output, transaction), command.Context().Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *inspectFlags) printExcluded(ctx context.Context, output io.Writer) error {
	admin := adminFlags{directory: f.directory}
	cluster, err := admin.loadCluster()
	if err != nil {
		return err
	}
	urls, httpClient, controllersErr := admin.resolveControllers()
	access, networkErr := network.New(network.Options{TLSDirectory: cluster.Security.TLSDirectory, Identity: network.AdminIdentity, ClusterID: cluster.ID})
	if err := errors.Join(controllersErr, networkErr); err != nil {
		return err
	}
	status, err := adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}).GetShardStatus(ctx, f.shardID)
	if err != nil {
		return err
	}
	if f.skipsRemoved {
		status.RemovedOldVoters = nil
	}
	nodes := nodeapi.NewClient(access.HTTPClient(), access.URL)
	return inspect.VisitExcluded(ctx, nodes, status, f.buildFilter(), func(transaction inspect.Transaction) error { return f.printLine(output, transaction) })
}

func (f *inspectFlags) buildFilter() inspect.Filter {
	return inspect.Filter{First: gtid.Sequence(f.first), Last: gtid.Sequence(f.last), Key: []byte(f.key)}
}

func (f *inspectFlags) printLine(output io.Writer, value any) error {
	if f.isJSON {
		return json.NewEncoder(output).Encode(value)
	}
	_, err := fmt.Fprintln(output, value)
	return err
}

func (f *inspectFlags) resolvePath(target string) (string, error) {
	if f.directory == "" {
		return target, nil
	}
	cluster, err := config.Load(filepath.Join(f.directory, config.FileName))
	if err != nil {
		return "", err
	}
	node, err := cluster.FindNode(target)
	return node.DataDirectory, err
}
