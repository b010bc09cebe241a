package etcdmember

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const membershipCheckInterval = time.Second

// repairMembership makes the member take part in the store that a majority of
// the controllers has, if it belongs to another one or has a new address.
func (m *Member) repairMembership(ctx context.Context) error {
	storeID, peerCounts := m.etcd.Server.Cluster().ID().String(), make(map[string]int)
	for _, peer := range probePeers(ctx, m.options) {
		peerCounts[peer.storeID]++
		switch {
		case peer.storeID == storeID:
			if err := m.updateAddress(ctx, peer); err != nil {
				m.options.Logger.Warn("cannot announce the store member's new address; retrying", "through", peer.ID, "error", err)
			}
		case peer.storeID != "" && m.options.isMajority(peerCounts[peer.storeID]):
			return m.rejoin(ctx)
		}
	}
	return nil
}

// updateAddress corrects the member's address if peer lists another one.
func (m *Member) updateAddress(ctx context.Context, peer peerState) error {
	update := &etcdserverpb.MemberUpdateRequest{ID: uint64(m.etcd.Server.MemberID()), PeerURLs: []string{m.etcd.Config().AdvertisePeerUrls[0].String()}}
	if !slices.ContainsFunc(peer.members, func(member listedMember) bool {
		return member.ID == update.ID && !slices.Equal(member.PeerURLs, update.PeerURLs)
	}) {
		return nil
	}
	connection, err := dialStore(m.options, peer.Controller)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err = etcdserverpb.NewClusterClient(connection).MemberUpdate(ctx, update)
	return err
}

// rejoin moves the member's data aside, and starts it as a new member.
func (m *Member) rejoin(ctx context.Context) error {
	directory := m.etcd.Config().Dir
	keptDirectory := directory + ".replaced-" + time.Now().UTC().Format("20060102T150405.000Z")
	m.options.Logger.Warn("the other controllers have founded a new store; joining it", "kept_directory", keptDirectory)
	m.Close()
	if err := os.Rename(directory, keptDirectory); err != nil {
		return fmt.Errorf("move the data of a replaced store: %w", err)
	}
	return m.start(ctx)
}
