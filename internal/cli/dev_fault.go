package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

const (
	primaryTarget = "primary"
	// primaryTimeout is how long a fault waits for a shard to have a primary.
	primaryTimeout = 30 * time.Second
	// maxListedIDs is the most processes that a confirmation names one by one.
	maxListedIDs = 12
)

func newDevFaultCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Inject a fault into a running dev cluster",
		Long: `Inject a fault into a running dev cluster. It is in effect when the command returns.

A TARGET is a node or controller id, a host, a zone, a region, "nodes",
"controllers", "all", or "primary" ("primary:N" for shard N). Commas join several.
Partitions and links cover replication, the store and the controllers. Clients and
operators connect directly and are not affected by them.`,
		Example: `  cascade dev fault --dir D kill primary
  cascade dev fault --dir D power-loss home-a
  cascade dev fault --dir D partition s0-voter1 home-b,home-c --one-way
  cascade dev fault --dir D link home east --delay 50ms --loss 1 --bandwidth 10MB
  cascade dev fault --dir D slow-disk s0-voter2 --freeze`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	var fault devcluster.Fault
	var bandwidth config.Size
	addAction := func(action devcluster.Action, usage string, arguments cobra.PositionalArgs, summary string) *pflag.FlagSet {
		subcommand := &cobra.Command{
			Use:   string(action) + " " + usage,
			Short: summary,
			Args:  arguments,
			RunE: func(command *cobra.Command, arguments []string) error {
				fault.Action, fault.Link.BytesPerSecond, fault.Disk.BytesPerSecond = action, int64(bandwidth), int64(bandwidth)
				return runDevFault(command, *directory, fault, arguments)
			},
		}
		command.AddCommand(subcommand)
		return subcommand.Flags()
	}
	addBandwidthFlag := func(flags *pflag.FlagSet, usage string) {
		flags.TextVar(&bandwidth, "bandwidth", config.Size(0), usage)
		hideDefaults(flags, "bandwidth")
	}
	someTargets, twoSides := cobra.MinimumNArgs(1), cobra.RangeArgs(1, 2)
	addAction(devcluster.ActionKill, "TARGET...", someTargets, "Send SIGKILL")
	addAction(devcluster.ActionStop, "TARGET...", someTargets, "Send SIGTERM and wait for the exit")
	addAction(devcluster.ActionPowerLoss, "TARGET...", someTargets, "Drop unsynced writes and go silent, closing no connection")
	addAction(devcluster.ActionStart, "TARGET...", someTargets, "Start processes that are down")
	addAction(devcluster.ActionPause, "TARGET...", someTargets, "Send SIGSTOP")
	addAction(devcluster.ActionResume, "TARGET...", someTargets, "Continue paused processes")
	addAction(devcluster.ActionHeal, "[TARGET...]", cobra.ArbitraryArgs, "End all partitions, or those that involve a target")

	flags := addAction(devcluster.ActionPartition, "TARGET [PEER]", twoSides, "Silently cut TARGET off from PEER, or from everything else")
	flags.BoolVar(&fault.IsOneWay, "one-way", false, "hold back only what TARGET sends")

	flags = addAction(devcluster.ActionLink, "TARGET [PEER]", twoSides, "Impair the links of TARGET; without flags, restore them")
	flags.BoolVar(&fault.IsOneWay, "one-way", false, "impair only what TARGET sends")
	flags.DurationVar(&fault.Link.Delay, "delay", 0, "extra delay in each direction")
	flags.DurationVar(&fault.Link.Jitter, "jitter", 0, "upper bound of a random extra delay")
	flags.Float64Var(&fault.Link.LossPercent, "loss", 0, "`percent` of packets lost")
	addBandwidthFlag(flags, "`size` per second that each process may send over these links")

	flags = addAction(devcluster.ActionSlowDisk, "TARGET...", someTargets, "Slow or freeze the disks of nodes; without flags, restore them")
	flags.DurationVar(&fault.Disk.SyncDelay, "delay", 0, "extra time for each fsync")
	flags.BoolVar(&fault.Disk.IsFrozen, "freeze", false, "block every write and fsync")
	addBandwidthFlag(flags, "`size` per second that each node may write")
	return command
}

func runDevFault(command *cobra.Command, directory string, fault devcluster.Fault, arguments []string) error {
	cluster, err := devcluster.Attach(directory)
	if err != nil {
		return err
	}
	defer cluster.Close()
	sides := make([][]string, len(arguments))
	for index, argument := range arguments {
		if sides[index], err = resolveFaultTargets(command.Context(), cluster, argument); err != nil {
			return err
		}
	}
	if len(sides) == 2 && (fault.Action == devcluster.ActionPartition || fault.Action == devcluster.ActionLink) {
		fault.Targets, fault.Peers = sides[0], sides[1]
	} else {
		fault.Targets = slices.Concat(sides...)
	}
	ids, err := cluster.Inject(fault)
	if err != nil {
		return err
	}
	affected := strings.Join(ids, " ")
	if len(ids) == 0 {
		affected = "all partitions"
	} else if len(ids) > maxListedIDs {
		affected = fmt.Sprintf("%d processes", len(ids))
	}
	isRestored := fault.Action == devcluster.ActionLink && fault.Link == devcluster.Link{} ||
		fault.Action == devcluster.ActionSlowDisk && fault.Disk == devcluster.Disk{}
	if isRestored {
		affected += " (restored)"
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", fault.Action, affected)
	return nil
}

// resolveFaultTargets splits argument at commas and replaces each primary target by a node id.
func resolveFaultTargets(ctx context.Context, cluster *devcluster.Cluster, argument string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, primaryTimeout)
	defer cancel()
	targets := strings.Split(argument, ",")
	for index, target := range targets {
		name, shardText, hasShard := strings.Cut(target, ":")
		if name != primaryTarget {
			continue
		}
		shard, err := strconv.Atoi(shardText)
		if hasShard && err != nil || shard < 0 {
			return nil, fmt.Errorf("target=%q: expected a shard number after the colon", target)
		}
		if _, err := cluster.Admin.GetShardStatus(ctx, shard); jsonhttp.IsRefusal(err) {
			return nil, fmt.Errorf("target=%q: %w", target, err)
		}
		primary, err := cluster.WaitForPrimary(ctx, shard)
		if err != nil {
			return nil, fmt.Errorf("find the primary of shard=%d: %w", shard, err)
		}
		targets[index] = primary.ID
	}
	return targets, nil
}
