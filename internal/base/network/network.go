// Package network opens every socket of a cluster's processes. With a TLS
// directory, connections between processes use mutual TLS and those from clients
// and operators use TLS; replaced certificate files take effect without a restart.
package network

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/datagram"
)

// DialFunc opens a TCP connection to a "host:port".
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Options configure a Network. The zero value gives plain TCP.
type Options struct {
	// TLSDirectory holds the certificates. Empty disables TLS.
	TLSDirectory string
	// Identity is the base name of the certificate and key in TLSDirectory: a
	// process id, BackupIdentity or AdminIdentity.
	Identity string
	// ClusterID, unless empty, is sent with each HTTP request for CheckClusterID.
	ClusterID string
	// Dial and DialUDP replace the operating system's dialers, to emulate links.
	Dial, DialUDP DialFunc
	// Logger reports certificate reloads. Nil discards the reports.
	Logger *slog.Logger
}

// Network is one process's access to the others. It is safe for concurrent use.
type Network struct {
	dial, dialUDP DialFunc
	clusterID     string
	credentials   *credentialStore // Nil without TLS.
	httpClient    *http.Client
	suspensions   datagramSuspensions
	findServers   atomic.Pointer[func(address string) []string]
}

// New returns a Network. It fails if the certificates cannot be loaded.
func New(options Options) (*Network, error) {
	network := &Network{dial: options.Dial, dialUDP: options.DialUDP, clusterID: options.ClusterID}
	if network.dialUDP == nil {
		network.dialUDP = datagram.DialUDP
	}
	if network.dial == nil {
		network.dial = DialTCP
	}
	if options.TLSDirectory != "" {
		var err error
		network.credentials, err = newCredentialStore(NewFiles(options.TLSDirectory, options.Identity), options.Logger)
		if err != nil {
			return nil, err
		}
	}
	network.httpClient = network.newHTTPClient(network.Dial)
	return network, nil
}

func (n *Network) newHTTPClient(dialAddress DialFunc) *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return dialAddress(ctx, address) }
	return &http.Client{Transport: WithClusterID(&http.Transport{
		DialContext:         dial,
		DialTLSContext:      dial,
		MaxIdleConnsPerHost: 4,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}, n.clusterID)}
}

// DialTCP is the DialFunc of the operating system.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "tcp", address)
	ChooseCongestionControl(connection)
	return connection, err
}

// ExpectServers makes Dial accept only the certificate of a process that
// findServers names for the address. One host's processes share its addresses.
func (n *Network) ExpectServers(findServers func(address string) (identities []string)) {
	n.findServers.Store(&findServers)
}

// Dial connects to another process's listener and completes the TLS handshake, if any.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dialSecurely(ctx, n.dial, address)
}

func (n *Network) dialSecurely(ctx context.Context, dial DialFunc, address string) (net.Conn, error) {
	connection, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if connection = NewSocket(connection); n.credentials == nil {
		return connection, nil
	}
	configuration := n.NewClientTLS()
	if findServers := n.findServers.Load(); findServers != nil {
		identities := (*findServers)(address)
		if len(identities) == 0 {
			identities = []string{""} // An empty list would accept every identity.
		}
		configuration = n.NewClientTLS(identities...)
	}
	configuration.ServerName, _, _ = net.SplitHostPort(address)
	client := tls.Client(connection, configuration)
	if err := client.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("TLS handshake with address=%s: %w", address, err)
	}
	return client, nil
}

// DialWithoutTLS is Dial for libraries that do the handshake themselves with
// NewClientTLS, such as the etcd client.
func (n *Network) DialWithoutTLS(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, address)
}

// Listen opens a listener for the cluster's own processes. With TLS it accepts
// only peers that present a certificate from the cluster's authority.
func (n *Network) Listen(address string) (net.Listener, error) {
	return n.listen(address, tls.RequireAndVerifyClientCert, false)
}

// ListenPeers is Listen for a port that DialDistant reaches too.
func (n *Network) ListenPeers(address string) (net.Listener, error) {
	return n.listen(address, tls.RequireAndVerifyClientCert, true)
}

// ListenClients opens a listener for clients or operators, who authenticate
// with passwords instead of certificates.
func (n *Network) ListenClients(address string) (net.Listener, error) {
	return n.listen(address, tls.NoClientCert, false)
}

// ListenAdmin opens an HTTP listener that serves both the cluster's processes and
// monitoring systems. Its handler must tell them apart with GetIdentity. DialDistant reaches it too.
func (n *Network) ListenAdmin(address string) (net.Listener, error) {
	return n.listen(address, tls.VerifyClientCertIfGiven, true)
}

func (n *Network) listen(address string, clientAuth tls.ClientAuthType, hasDatagrams bool) (net.Listener, error) {
	var configuration net.ListenConfig
	listener, err := configuration.Listen(context.Background(), "tcp", address)
	if err == nil && hasDatagrams {
		listener, err = addDatagramListener(listener)
	}
	if err != nil || n.credentials == nil {
		return listener, err
	}
	return NewSecureListener(listener, &tls.Config{GetConfigForClient: n.NewServerTLS(clientAuth)}), nil
}

// NewServerTLS returns a tls.Config.GetConfigForClient that always presents the newest certificate, or nil without TLS.
func (n *Network) NewServerTLS(clientAuth tls.ClientAuthType) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	if n.credentials == nil {
		return nil
	}
	return func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := n.credentials.load()
		return &tls.Config{
			MinVersion:   tls.VersionTLS12,
			Certificates: []tls.Certificate{current.certificate},
			ClientCAs:    current.authorities,
			ClientAuth:   clientAuth,
		}, nil
	}
}

// HTTPClient returns the shared client for other processes' admin listeners.
// It has no timeout: each request needs a context with a deadline.
func (n *Network) HTTPClient() *http.Client { return n.httpClient }

// URL returns the base URL of the HTTP listener at address.
func (n *Network) URL(address string) string {
	if n.credentials == nil {
		return "http://" + address
	}
	return "https://" + address
}

// NewClientTLS returns a configuration for outgoing connections, or nil without
// TLS. It always presents the newest certificate, but trusts the authorities
// that were on disk at the time of this call. If serverIdentities are given,
// the server must have one of them.
func (n *Network) NewClientTLS(serverIdentities ...string) *tls.Config {
	if n.credentials == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		RootCAs:    n.credentials.load().authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &n.credentials.load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if identity := GetIdentity(state); len(serverIdentities) > 0 && !slices.Contains(serverIdentities, identity) {
				return fmt.Errorf("the server has the certificate of identity=%q; expected one of %q", identity, serverIdentities)
			}
			return nil
		},
	}
}

// Expiry holds the ends of the validity of a process's certificate, with its intermediate ones, and of its authority's.
type Expiry struct{ Certificate, Authority time.Time }

// GetExpiry returns the expiry of the current certificate, and false without TLS.
func (n *Network) GetExpiry() (Expiry, bool) {
	if n.credentials == nil {
		return Expiry{}, false
	}
	return n.credentials.load().expiry, true
}

// TLSFiles returns the paths that the embedded etcd member needs, and false without TLS.
func (n *Network) TLSFiles() (Files, bool) {
	if n.credentials == nil {
		return Files{}, false
	}
	return n.credentials.files, true
}
