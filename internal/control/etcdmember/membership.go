package etcdmember

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/config"
)

const (
	probeTimeout      = time.Second
	probeInterval     = 50 * time.Millisecond
	changeTimeout     = 5 * time.Second
	joinRetryInterval = time.Second
	// An initial member asks each of the others whether it has run before, and
	// waits a second for one that is listening but is itself still asking.
	// Starting them bootstrapInterval apart avoids that.
	bootstrapInterval = 150 * time.Millisecond
)

// chooseMembership sets the initial cluster of a member that has no data.
//
// A member that lost its disk has forgotten its votes and its log, so it must
// not come back under its old identity. It removes that identity and joins as a
// new member, which catches up from the others.
func chooseMembership(ctx context.Context, options Options, settings *embed.Config) error {
	if wal.Exist(datadir.ToWALDir(settings.Dir)) {
		settings.InitialCluster = settings.InitialClusterFromName(settings.Name) // Validated, but not used.
		return nil
	}
	self := newBootstrapper(options)
	stop, err := self.announce()
	if err != nil {
		return err
	}
	defer stop()
	notice := rate.Sometimes{Interval: 10 * time.Second}
	for {
		peers := probePeers(ctx, options)
		if token, isAgreed := self.agreeOnToken(peers); isAgreed {
			wakeup.Sleep(ctx, time.Duration(slices.Index(options.Cluster.ListControllerIDs(), options.Self.ID))*bootstrapInterval)
			// A controller that started meanwhile may have brought a lower token.
			if current, isAgreed := self.agreeOnToken(probePeers(ctx, options)); isAgreed {
				token = current
			}
			setBootstrappers(options, settings, token)
			return ctx.Err()
		}
		for _, peer := range peers {
			if isJoined, err := joinThrough(ctx, options, peer.Controller, settings); isJoined || err != nil {
				return err
			}
		}
		notice.Do(func() { options.Logger.Info("the store directory is empty; waiting for a majority of the controllers") })
		if !wakeup.Sleep(ctx, probeInterval) {
			return ctx.Err()
		}
	}
}

func dialStore(options Options, peer config.Controller) (*grpc.ClientConn, error) {
	return metadata.DialMember(peer.StoreClient.Address, metadata.Options{Dial: options.Network.DialWithoutTLS, TLS: options.Network.NewClientTLS(peer.ID)})
}

// joinThrough reports whether peer has added this controller to its store. It
// returns an error only if no further attempt can succeed.
func joinThrough(ctx context.Context, options Options, peer config.Controller, settings *embed.Config) (bool, error) {
	connection, err := dialStore(options, peer)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	cluster := etcdserverpb.NewClusterClient(connection)

	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := cluster.MemberList(probeContext, &etcdserverpb.MemberListRequest{})
	if err != nil {
		return false, nil
	}
	if slices.ContainsFunc(response.Members, func(member *etcdserverpb.Member) bool {
		return isUnstartedBootstrapper(options, member.Name, member.ClientURLs)
	}) {
		return false, nil
	}
	// etcd refuses a change until its members have been connected for 5 s.
	if err := replaceSelf(ctx, options, cluster, settings); err != nil {
		options.Logger.Warn("cannot join the store yet; retrying", "through", peer.ID, "error", err)
		wakeup.Sleep(ctx, joinRetryInterval)
		return false, nil
	}
	options.Logger.Info("joining the store as a new member", "through", peer.ID)
	return true, nil
}

// replaceSelf removes any member with this one's name or address, and adds a new one.
func replaceSelf(ctx context.Context, options Options, cluster etcdserverpb.ClusterClient, settings *embed.Config) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	peerURLs := types.URLs(settings.AdvertisePeerUrls).StringSlice()
	current, err := cluster.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true}, grpc.WaitForReady(true))
	if err != nil {
		return fmt.Errorf("list members: %w", err)
	}
	for _, member := range current.Members {
		if isOwnName(options, member.Name) || slices.Equal(member.PeerURLs, peerURLs) {
			if _, err := cluster.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: member.ID}); err != nil {
				return fmt.Errorf("remove member id=%x: %w", member.ID, err)
			}
		}
	}
	added, err := cluster.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: peerURLs})
	if err != nil {
		return fmt.Errorf("add member with peer_urls=%v: %w", peerURLs, err)
	}
	var members []string
	for _, member := range added.Members {
		name := cmp.Or(member.Name, fmt.Sprintf("%x", member.ID))
		if member.ID == added.Member.ID {
			name = settings.Name
		}
		members = append(members, name+"="+member.PeerURLs[0])
	}
	settings.ClusterState, settings.InitialCluster = embed.ClusterStateFlagExisting, strings.Join(members, ",")
	return nil
}
