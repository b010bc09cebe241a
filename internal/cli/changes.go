package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
)

const changesBufferSize = 256 << 10

// changesCommand holds the flags of `cascade changes`.
type changesCommand struct {
	*clientFlags
	afterText, clusterID   string
	isFollowing, hasSplits bool
}

func newChangesCommand() *cobra.Command {
	c := &changesCommand{}
	command := &cobra.Command{
		Use:   "changes SHARD [--after TOKEN] [--follow]",
		Short: "Print a shard's committed transactions as JSON lines",
		Long: `Print one JSON line for each committed transaction, in order, starting at the
oldest one that the shard retains. To resume, pass the last line's token as
--after. The command reads from a replica, and continues on another one without
a gap or a repeat if that fails. A read-only account suffices.`,
		Example: `  cascade changes 0 --dir demo
  cascade changes 7 --address 10.0.0.1:7000 --ca-file ca.crt --user-password-file app.password --after 7:3:81234 --follow`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return c.run(command, arguments[0]) },
	}
	c.clientFlags = addClientFlags(command, 5*time.Minute)
	flags := command.Flags()
	flags.StringVar(&c.afterText, "after", "", "start after this `token` (default: at the oldest retained transaction)")
	flags.StringVar(&c.clusterID, "cluster-id", "", "`id` of the cluster that issued --after, if that token is too old to show it")
	flags.BoolVar(&c.isFollowing, "follow", false, "wait for new transactions until interrupted")
	flags.BoolVar(&c.hasSplits, "splits", false, "print a line for each split, and continue; read the new shard's feed too (default: fail there)")
	flags.StringVar(&c.client.Region, "region", "", "`region` whose replicas to prefer (default: the voters')")
	return command
}

func (c *changesCommand) run(command *cobra.Command, shardText string) error {
	shard, err := strconv.Atoi(shardText)
	if err != nil {
		return fmt.Errorf("shard=%q: expected a number", shardText)
	}
	options := client.ChangeOptions{Follow: c.isFollowing, Splits: c.hasSplits, ClusterID: c.clusterID}
	if command.Flags().Changed("after") {
		token, err := client.ParseToken(c.afterText)
		if err != nil {
			return fmt.Errorf("--after: %w", err)
		}
		options.After = &token
	}
	cluster, err := c.connect(command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	output := bufio.NewWriterSize(command.OutOrStdout(), changesBufferSize)
	for lines, err := range cluster.ChangeLines(command.Context(), shard, options) {
		if errors.Is(err, context.Canceled) && c.isFollowing {
			break
		}
		for _, line := range lines {
			fmt.Fprintln(output, line)
		}
		if err := errors.Join(err, output.Flush()); err != nil {
			return err
		}
	}
	return nil
}
