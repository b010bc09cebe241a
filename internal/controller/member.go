package controller

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"example.com/cascade/internal/config"
)

const (
	heartbeatsPerElectionTimeout = 10
	// historyRetention is how far back a watch can resume. Each shard rewrites
	// its watermarks every second, so the history needs regular compaction.
	historyRetention = "5m"
)

// startMember starts the embedded etcd member, without waiting for a quorum.
func startMember(options Options, self config.Controller) (*embed.Etcd, error) {
	settings := embed.NewConfig()
	scheme := "http"
	if files, hasTLS := options.Network.TLSFiles(); hasTLS {
		scheme = "https"
		// etcd reads the certificate for each handshake, so replacing it needs no restart.
		settings.ClientTLSInfo = etcdtransport.TLSInfo{
			CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.Authority, ClientCertAuth: true,
		}
		settings.PeerTLSInfo = settings.ClientTLSInfo
		// The authority vouches for a peer. Its source address need not match its names.
		settings.PeerTLSInfo.SkipClientSANVerify = true
	}
	var err error
	if settings.ListenClientUrls, err = buildListenURLs(scheme, self.StoreClient.Listen); err != nil {
		return nil, err
	}
	if settings.ListenPeerUrls, err = buildListenURLs(scheme, self.StorePeer.Listen); err != nil {
		return nil, err
	}
	settings.AdvertiseClientUrls = []url.URL{{Scheme: scheme, Host: self.StoreClient.Address}}
	settings.AdvertisePeerUrls = []url.URL{{Scheme: scheme, Host: self.StorePeer.Address}}
	var members []string
	for _, peer := range options.Cluster.Controllers {
		members = append(members, fmt.Sprintf("%s=%s://%s", peer.ID, scheme, peer.StorePeer.Address))
	}
	settings.Name, settings.Dir = self.ID, filepath.Join(self.DataDirectory, "etcd")
	settings.InitialCluster, settings.InitialClusterToken = strings.Join(members, ","), options.Cluster.ID

	settings.ElectionMs = uint(options.Cluster.Settings.StoreElectionTimeout.Milliseconds())
	settings.TickMs = settings.ElectionMs / heartbeatsPerElectionTimeout
	settings.PreVote = true // A member that returns from a partition deposes nobody.
	settings.AutoCompactionMode, settings.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention
	settings.EnableGRPCGateway = false // A web page must not be able to reach the store.
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newMemberLogger(options.Logger))

	member, err := embed.StartEtcd(settings)
	if err != nil {
		return nil, fmt.Errorf("start the etcd member of controller=%s in directory=%s: %w", self.ID, settings.Dir, err)
	}
	return member, nil
}

// buildListenURLs resolves address, because etcd binds only IP addresses.
func buildListenURLs(scheme, address string) ([]url.URL, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve the etcd member's listen address=%s: %w", address, err)
	}
	if resolved.IP == nil {
		resolved.IP = net.IPv4zero
	}
	return []url.URL{{Scheme: scheme, Host: resolved.String()}}, nil
}

// waitForMember returns an error if member stops before ctx ends.
func waitForMember(ctx context.Context, member *embed.Etcd) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-member.Err():
		return fmt.Errorf("the etcd member failed: %w", err)
	case <-member.Server.StopNotify():
		return fmt.Errorf("the etcd member name=%s stopped; it may have been removed from its cluster", member.Config().Name)
	}
}
