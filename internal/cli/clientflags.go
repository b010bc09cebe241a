package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
)

// clientFlags are those of a command that connects to the nodes as a client.
type clientFlags struct {
	admin        *adminFlags
	client       client.Options
	passwordFile string
}

func addClientFlags(command *cobra.Command, retryTimeout time.Duration) *clientFlags {
	c, flags := &clientFlags{admin: addAdminFlags(command)}, command.Flags()
	flags.StringSliceVar(&c.client.Addresses, "address", nil, "client `addresses` of some nodes, in place of --dir or --controller")
	flags.StringVar(&c.client.Username, "user", config.DefaultUser, "client account `name`")
	flags.StringVar(&c.passwordFile, "user-password-file", "", "`file` with that account's password (default: the one in --dir)")
	flags.DurationVar(&c.client.RetryTimeout, "retry-timeout", retryTimeout, "how long no node may answer before the command fails")
	return c
}

// resolveOptions completes c.client with addresses and credentials.
func (c *clientFlags) resolveOptions(ctx context.Context) (err error) {
	if len(c.client.Addresses) == 0 {
		c.client.Addresses, err = c.listAddresses(ctx)
	}
	return errors.Join(err, c.admin.resolveClientCredentials(&c.client, c.passwordFile))
}

func (c *clientFlags) connect(ctx context.Context) (*client.Client, error) {
	if err := c.resolveOptions(ctx); err != nil {
		return nil, err
	}
	connected, err := client.Connect(ctx, c.client)
	return connected, explainConnectError(err, c.client.TLS != nil)
}

// explainConnectError adds the usual cause to an error that does not name it.
func explainConnectError(err error, hasTLS bool) error {
	switch {
	case !hasTLS && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		return fmt.Errorf("%w; a node that expects TLS closes the connection, so pass --ca-file if the cluster has certificates", err)
	case err != nil && strings.Contains(err.Error(), "unknown command 'CASCADE.ROUTE'"):
		return fmt.Errorf("%w; --address must be that of a node, and not of a gateway", err)
	default:
		return err
	}
}

// listAddresses prefers the cluster file, which needs no controller and no operator account.
func (c *clientFlags) listAddresses(ctx context.Context) (addresses []string, err error) {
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
