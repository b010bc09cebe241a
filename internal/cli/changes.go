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
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
)

const changesBufferSize = 256 << 10

// changesCommand holds the flags of `cascade changes`.
type changesCommand struct {
	admin                   *adminFlags
	client                  client.Options
	afterText, passwordFile string
	isFollowing             bool
}

func newChangesCommand() *cobra.Command {
	c := &changesCommand{}
	command := &cobra.Command{
		Use:   "changes SHARD [--after TOKEN] [--follow]",
		Short: "Print a shard's committed transactions as JSON lines",
		Long: `Print one JSON line for each committed transaction, in order, starting at the
oldest one that the shard retains. To resume, pass the last line's token as
--after. The command reads from a replica, and continues on another one without
a gap or a repeat if that fails.`,
		Example: `  cascade changes 0 --dir demo
  cascade changes 7 --address 10.0.0.1:7000 --ca-file ca.crt --user-password-file app.password --after 7:3:81234 --follow`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return c.run(command, arguments[0]) },
	}
	c.admin = addAdminFlags(command)
	flags := command.Flags()
	flags.StringVar(&c.afterText, "after", "", "start after this `token` (default: at the oldest retained transaction)")
	flags.BoolVar(&c.isFollowing, "follow", false, "wait for new transactions until interrupted")
	flags.StringSliceVar(&c.client.Addresses, "address", nil, "client `addresses` of some nodes, in place of --dir or --controller")
	flags.StringVar(&c.client.Region, "region", "", "`region` whose replicas to prefer (default: the voters')")
	flags.StringVar(&c.client.Username, "user", config.DefaultUser, "client account `name`; a read-only one suffices")
	flags.StringVar(&c.passwordFile, "user-password-file", "", "`file` with that account's password (default: the one in --dir)")
	flags.DurationVar(&c.client.RetryTimeout, "retry-timeout", 5*time.Minute, "how long no replica may answer before the command fails")
	return command
}

func (c *changesCommand) run(command *cobra.Command, shardText string) error {
	shard, err := strconv.Atoi(shardText)
	if err != nil {
		return fmt.Errorf("shard=%q: expected a number", shardText)
	}
	options := client.ChangeOptions{Follow: c.isFollowing}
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

func (c *changesCommand) connect(ctx context.Context) (_ *client.Client, err error) {
	if len(c.client.Addresses) == 0 {
		c.client.Addresses, err = c.listAddresses(ctx)
	}
	if err := errors.Join(err, c.admin.resolveClientCredentials(&c.client, c.passwordFile)); err != nil {
		return nil, err
	}
	return client.Connect(ctx, c.client)
}

// listAddresses prefers the cluster file, which needs no controller and no operator account.
func (c *changesCommand) listAddresses(ctx context.Context) (addresses []string, err error) {
	if c.admin.directory != "" {
		cluster, err := c.admin.loadCluster()
		if err != nil {
			return nil, err
		}
		for _, node := range cluster.Nodes {
			addresses = append(addresses, node.Client.Address)
		}
		return addresses, nil
	}
	urls, httpClient, err := c.admin.resolveControllers()
	if err != nil {
		return nil, err
	}
	status, err := adminapi.NewClient(adminapi.Options{URLs: urls, HTTPClient: httpClient}).GetShardStatus(ctx, 0)
	for _, node := range status.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses, err
}
