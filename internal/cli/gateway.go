package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/asynclog"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/gateway"
	"example.com/cascade/internal/serving/routing"
)

const gatewayHelp = `Serve the whole cluster at one address.

The gateway sends each request to its shard's primary and repeats it safely
through a failover, so a client needs no tuning and no cluster support. Clients
authenticate to the nodes as themselves; --user is only for finding primaries.

To listen beyond loopback it needs TLS on both sides, and accounts: --cert-file,
--key-file, --ca-file and --user-password-file.`

const gatewayExamples = `  cascade gateway --address 10.0.0.1:7000,10.0.1.1:7000 --ca-file ca.crt --user-password-file app.password
  cascade gateway --address 10.0.0.1:7000 --ca-file ca.crt --user-password-file app.password \
    --listen :6379 --cert-file gateway.crt --key-file gateway.key`

// gatewayCommand holds the flags of `cascade gateway`.
type gatewayCommand struct {
	client                           client.Options
	listenAddress, advertisedAddress string
	passwordFile, authorityFile      string
	certificateFile, keyFile         string
	maxConnectionCount               int
	requestTimeout                   time.Duration
}

func newGatewayCommand() *cobra.Command {
	c := &gatewayCommand{}
	command := &cobra.Command{
		Use:     "gateway",
		Short:   "Hide failovers from stock clients",
		Long:    gatewayHelp,
		Example: gatewayExamples,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return c.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&c.listenAddress, "listen", "127.0.0.1:6379", "`address` to serve")
	flags.StringVar(&c.advertisedAddress, "advertise", "", "`address` that cluster clients are told, behind NAT or a load balancer (default: the one that they connected to)")
	flags.StringVar(&c.certificateFile, "cert-file", "", "`file` with the gateway's certificate; turns on TLS for clients")
	flags.StringVar(&c.keyFile, "key-file", "", "`file` with that certificate's key")
	flags.StringSliceVar(&c.client.Addresses, "address", nil, "client `addresses` of some nodes")
	flags.StringVar(&c.client.Username, "user", config.DefaultUser, "client account `name`; a read-only one cannot report an unreachable primary")
	flags.StringVar(&c.passwordFile, "user-password-file", "", "`file` with that account's password")
	flags.StringVar(&c.authorityFile, "ca-file", "", "`file` with the cluster's ca.crt; turns on TLS to the nodes")
	flags.IntVar(&c.maxConnectionCount, "max-connections", gateway.DefaultMaxConnections, "`count` of client connections; further ones wait")
	flags.DurationVar(&c.requestTimeout, "request-timeout", gateway.DefaultRequestTimeout, "`time` after which a request fails in an outage; keep it below every client's own timeout")
	_ = command.MarkFlagRequired("address")
	command.MarkFlagsRequiredTogether("cert-file", "key-file")
	return command
}

func (c *gatewayCommand) validate() error {
	if !config.IsLoopback(c.listenAddress) && (c.certificateFile == "" || c.authorityFile == "" || c.passwordFile == "") {
		return fmt.Errorf("--listen=%q is not a loopback HOST:PORT, so it needs --cert-file, --key-file, --ca-file and --user-password-file", c.listenAddress)
	}
	host, port, _ := net.SplitHostPort(c.advertisedAddress)
	if _, err := strconv.ParseUint(port, 10, 16); c.advertisedAddress != "" && (host == "" || err != nil) {
		return fmt.Errorf("--advertise=%q: expected HOST:PORT", c.advertisedAddress)
	}
	if c.requestTimeout <= 0 {
		return fmt.Errorf("--request-timeout=%v: expected a positive duration", c.requestTimeout)
	}
	if c.maxConnectionCount < 1 {
		return fmt.Errorf("--max-connections=%d: expected at least 1", c.maxConnectionCount)
	}
	return nil
}

func (c *gatewayCommand) run(command *cobra.Command) error {
	if err := errors.Join(c.validate(), tracepoint.StartClient(), loadClientCredentials(&c.client, c.authorityFile, c.passwordFile)); err != nil {
		return err
	}
	network.GrowDescriptorTable(c.maxConnectionCount)
	identity := routing.Identity{User: c.client.Username, Password: c.client.Password}
	cluster := routing.NewCluster(&routing.Dialer{Dial: dialNode, TLS: c.client.TLS}, c.client.Addresses, identity)
	defer cluster.Close()
	listener, err := net.Listen("tcp", c.listenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	var clientTLS *tls.Config
	if c.certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
		if err != nil {
			return fmt.Errorf("load --cert-file=%s with --key-file=%s: %w", c.certificateFile, c.keyFile, err)
		}
		clientTLS = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	}
	logger, stopLogging := asynclog.New(command.ErrOrStderr(), func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) })
	defer stopLogging()
	logger.Info("serving", "address", listener.Addr())
	return gateway.Serve(command.Context(), listener, gateway.Options{
		Cluster: cluster, RequiresAuthentication: c.passwordFile != "", AdvertisedAddress: c.advertisedAddress,
		TLS: clientTLS, MaxConnections: c.maxConnectionCount, RequestTimeout: c.requestTimeout, Logger: logger,
	})
}

// dialNode returns a connection whose system calls do not wake the monitor thread of Go's scheduler.
func dialNode(ctx context.Context, address string) (net.Conn, error) {
	connection, err := network.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return network.NewSocket(connection), nil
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
