package etcdmember

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
)

const exclusionCheckInterval = time.Second

// rejoinIfExcluded moves the member's data aside and joins the other
// controllers' store as a new member, if it cannot take part as it is.
func (m *Member) rejoinIfExcluded(ctx context.Context) error {
	reason := m.findExclusion(probePeers(ctx, m.options))
	if reason == "" {
		return nil
	}
	directory := m.etcd.Config().Dir
	keptDirectory := directory + ".excluded-" + time.Now().UTC().Format("20060102T150405.000Z")
	m.options.Logger.Warn("joining the other controllers' store as a new member", "reason", reason, "kept_directory", keptDirectory)
	m.Close()
	if err := os.Rename(directory, keptDirectory); err != nil {
		return fmt.Errorf("move the data of an excluded etcd member: %w", err)
	}
	return m.start(ctx)
}

// findExclusion returns why the store of a majority of the controllers does
// not include this member, or "".
func (m *Member) findExclusion(peers []peerState) string {
	storeID, memberID := m.etcd.Server.Cluster().ID().String(), uint64(m.etcd.Server.MemberID())
	peerURL := m.etcd.Config().AdvertisePeerUrls[0].String()
	isAtOtherAddress := func(member listedMember) bool {
		return member.ID == memberID && !slices.Contains(member.PeerURLs, peerURL)
	}
	reasonCounts := make(map[string]int)
	for _, peer := range peers {
		switch {
		case !m.options.isMajority(m.countConfigured(peer.members)):
			// It has no data, or a store that cannot reach a quorum at these addresses.
		case peer.storeID != storeID:
			reasonCounts[fmt.Sprintf("etcd_cluster_id=%s has replaced etcd_cluster_id=%s", peer.storeID, storeID)]++
		case slices.ContainsFunc(peer.members, isAtOtherAddress):
			reasonCounts["the member has moved to peer_url="+peerURL]++
		}
	}
	for reason, count := range reasonCounts {
		if m.options.isMajority(count) {
			return reason
		}
	}
	return ""
}

// countConfigured counts the members that have the address of a controller in the cluster file.
func (m *Member) countConfigured(members []listedMember) (count int) {
	for _, controller := range m.options.Cluster.Controllers {
		peerURL := m.options.Network.URL(controller.StorePeer.Address)
		if slices.ContainsFunc(members, func(member listedMember) bool { return slices.Contains(member.PeerURLs, peerURL) }) {
			count++
		}
	}
	return count
}
