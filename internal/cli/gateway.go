package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/gateway"
)

const gatewayHelp = `Serve the whole cluster at one loopback address, for applications on this host.

The gateway sends each request to its shard's primary and repeats it safely
through a failover, so a client needs no tuning and no cluster support. Clients
authenticate to the nodes as themselves; --user is only for finding primaries.`

func newGatewayCommand() *cobra.Command {
	var options client.Options
	var listenAddress, passwordFile, authorityFile string
	var maxConnectionCount int
	command := &cobra.Command{
		Use:     "gateway",
		Short:   "Hide failovers from the clients on this host",
		Long:    gatewayHelp,
		Example: "  cascade gateway --address 10.0.0.1:7000,10.0.1.1:7000 --ca-file ca.crt --user-password-file app.password",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !config.IsLoopback(listenAddress) {
				return fmt.Errorf("--listen=%q: expected a loopback HOST:PORT, because the gateway accepts passwords without TLS", listenAddress)
			}
			if maxConnectionCount < 1 {
				return fmt.Errorf("--max-connections=%d: expected at least 1", maxConnectionCount)
			}
			if err := loadClientCredentials(&options, authorityFile, passwordFile); err != nil {
				return err
			}
			cluster, err := client.Connect(command.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			logger.Info("serving", "address", listener.Addr(), "shard_count", cluster.ShardCount())
			return gateway.Serve(command.Context(), listener, cluster, maxConnectionCount, logger)
		},
	}
	flags := command.Flags()
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:6379", "loopback `address` to serve")
	flags.StringSliceVar(&options.Addresses, "address", nil, "client `addresses` of some nodes")
	flags.StringVar(&options.Username, "user", config.DefaultUser, "client account `name`; a read-only one suffices")
	flags.StringVar(&passwordFile, "user-password-file", "", "`file` with that account's password")
	flags.StringVar(&authorityFile, "ca-file", "", "`file` with the cluster's ca.crt; turns on TLS to the nodes")
	flags.IntVar(&maxConnectionCount, "max-connections", 1000, "`count` of client connections; further ones wait")
	_ = command.MarkFlagRequired("address")
	return command
}

// loadClientCredentials sets the TLS configuration and password of options. Either file name may be empty.
func loadClientCredentials(options *client.Options, authorityFile, passwordFile string) (err error) {
	if authorityFile != "" {
		options.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		if options.TLS.RootCAs, err = network.LoadAuthorities(authorityFile); err != nil {
			return err
		}
	}
	if passwordFile == "" {
		options.Username = ""
		return nil
	}
	options.Password, err = config.ReadPassword(passwordFile)
	return err
}
