// Package etcdmember runs the etcd member that a controller embeds.
package etcdmember

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
)

const (
	heartbeatsPerElectionTimeout = 10
	// historyRetention is how far back a watch can resume. Each shard rewrites up to 16 KB of
	// marks every second, and etcd keeps up to twice this much history: 1 MB of its 2 GiB quota.
	historyRetention = "30s"
)

// Options configures Start.
type Options struct {
	Cluster *config.Cluster
	// Self is one of Cluster.Controllers.
	Self    config.Controller
	Network *network.Network
	Logger  *slog.Logger
}

// Member is a running etcd member.
type Member struct {
	options Options
	etcd    *embed.Etcd
	// listeners and listenerFailures are nil without TLS.
	listeners        *secureListeners
	listenerFailures chan error
	// server is etcd.Server for other goroutines, or nil while the member is stopped.
	server atomic.Pointer[etcdserver.EtcdServer]
}

// Start starts the member. With an empty data directory it first waits for a
// majority of the controllers, and then bootstraps the store or joins theirs.
func Start(ctx context.Context, options Options) (*Member, error) {
	member := &Member{options: options}
	if err := member.start(ctx); err != nil {
		return nil, err
	}
	return member, nil
}

func (m *Member) start(ctx context.Context) error {
	settings, err := buildSettings(m.options, newAuthorizer(m.options.Cluster, m.server.Load))
	if err == nil {
		err = chooseMembership(ctx, m.options, settings)
	}
	if err == nil {
		err = m.startEtcd(settings)
	}
	if err != nil {
		return fmt.Errorf("start the etcd member of controller=%s in directory=%s: %w", m.options.Self.ID, m.options.Self.DataDirectory, err)
	}
	m.server.Store(m.etcd.Server)
	return nil
}

func (m *Member) startEtcd(settings *embed.Config) (err error) {
	if settings.ClientTLSInfo.Empty() {
		m.etcd, err = embed.StartEtcd(settings)
		return err
	}
	if m.listeners, err = openSecureListeners(settings); err != nil {
		return err
	}
	if m.etcd, err = embed.StartEtcd(settings); err != nil {
		m.listeners.closeClients()
		m.listeners.closePeers()
		return err
	}
	m.listenerFailures = make(chan error, 2)
	m.listeners.serveMember(m.etcd, m.listenerFailures)
	return nil
}

// Run keeps the member in the store that most controllers have. It returns an
// error if the member stops before ctx ends.
func (m *Member) Run(ctx context.Context) error {
	for ticker := time.Tick(membershipCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.etcd.Err():
			return fmt.Errorf("the etcd member failed: %w", err)
		case err := <-m.listenerFailures:
			return fmt.Errorf("a listener of the etcd member failed: %w", err)
		case <-m.etcd.Server.StopNotify():
			return fmt.Errorf("the etcd member name=%s stopped; it may have been removed from its cluster", m.etcd.Config().Name)
		case <-ticker:
			if err := m.repairMembership(ctx); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

// HasLeader reports whether the member is part of a quorum.
func (m *Member) HasLeader() bool {
	server := m.server.Load()
	return server != nil && server.Leader() != 0
}

// Close hands over etcd's leadership, if the member has it, and stops the
// member. It must not be called during Run.
func (m *Member) Close() {
	if m.etcd == nil {
		return
	}
	if m.listeners != nil {
		m.listeners.closeClients()
		defer m.listeners.closePeers() // The handover needs them.
	}
	m.server.Store(nil)
	select {
	case <-m.etcd.Server.ReadyNotify():
	default:
		m.etcd.Server.HardStop() // Close alone waits until the member has had a quorum.
	}
	m.etcd.Close()
	m.etcd = nil
}

func buildSettings(options Options, access *authorizer) (settings *embed.Config, err error) {
	self, scheme := options.Self, "http"
	settings = embed.NewConfig()
	if files, hasTLS := options.Network.TLSFiles(); hasTLS {
		scheme = "https"
		// etcd reads the certificate for each handshake, so replacing it needs no restart.
		settings.ClientTLSInfo = etcdtransport.TLSInfo{
			CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.Authority, ClientCertAuth: true,
		}
		settings.PeerTLSInfo = settings.ClientTLSInfo
		// The authority vouches for a peer. Its source address need not match its names.
		settings.PeerTLSInfo.SkipClientSANVerify = true
		settings.PeerTLSInfo.AllowedCNs = options.Cluster.ListControllerIDs()
		settings.GRPCAdditionalServerOptions = []grpc.ServerOption{
			grpc.ChainUnaryInterceptor(access.interceptCall), grpc.ChainStreamInterceptor(access.interceptStream),
		}
	}
	if settings.ListenClientUrls, err = buildListenURLs(scheme, self.StoreClient.Listen); err != nil {
		return nil, err
	}
	if settings.ListenPeerUrls, err = buildListenURLs(scheme, self.StorePeer.Listen); err != nil {
		return nil, err
	}
	settings.AdvertiseClientUrls = []url.URL{{Scheme: scheme, Host: self.StoreClient.Address}}
	settings.AdvertisePeerUrls = []url.URL{{Scheme: scheme, Host: self.StorePeer.Address}}
	settings.Name, settings.Dir = self.ID, filepath.Join(self.DataDirectory, "etcd")

	settings.ElectionMs = uint(options.Cluster.Settings.StoreElectionTimeout.Milliseconds())
	settings.TickMs = settings.ElectionMs / heartbeatsPerElectionTimeout
	settings.PreVote = true // A member that returns from a partition deposes nobody.
	settings.AutoCompactionMode, settings.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention
	settings.EnableGRPCGateway = false // A web page must not be able to reach the store.
	settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions,
		grpc.StaticStreamWindowSize(metadata.WindowSize), grpc.StaticConnWindowSize(metadata.WindowSize))
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newLogger(options.Logger))
	return settings, nil
}

// buildListenURLs resolves address, because etcd binds only IP addresses.
func buildListenURLs(scheme, address string) ([]url.URL, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve listen address=%s: %w", address, err)
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4zero
	}
	return []url.URL{{Scheme: scheme, Host: resolved.String()}}, nil
}
