package node

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/rebuild"
	"example.com/cascade/internal/replication/snapshot"
)

// This file wires package rebuild to the node's members, disk and status.

func (h *Host) newRebuilder() *rebuild.Rebuilder {
	return rebuild.New(rebuild.Options{
		Directory: h.directory, ListDonors: h.listDonors, NewFetchOptions: h.newFetchOptions, Forwarder: h.newForwarder(), Logger: h.Logger,
		MeasureRoom: func() (rebuild.Room, error) {
			space, err := h.spaceMeter.measure()
			return rebuild.Room{AvailableSize: int64(space.AvailBytes), ReserveSize: int64(getReserveSize(space.GetSize())), StartSize: getBallastSize(space)}, err
		},
		ReportRoomError: func(err error) {
			h.diskReport.update(func(status *nodeapi.DiskStatus) { status.RebuildError = formatError(err) })
		},
	})
}

func (r *ReplicaRuntime) newRepairs() *rebuild.Replica {
	return r.host.rebuilder.NewReplica(rebuild.ReplicaOptions{
		Engine: r.engine, Log: r.log, GetProgress: r.getProgress, IsDiskFull: r.isDiskFull.Load,
		FindNeedyVoter: r.findNeedyVoter, FetchRecord: r.host.fetchRecord, TransferLeadership: r.transferLeadership, Stop: r.stop,
		ReportDamage: func(err error) {
			r.host.diskReport.update(func(status *nodeapi.DiskStatus) { status.Damage = formatError(err) })
		},
	})
}

func (r *ReplicaRuntime) rebuild(ctx context.Context, donors []string) error {
	r.repairs.Rebuild(ctx, donors)
	return nil
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (h *Host) newFetchOptions(listDonors func() []string) (snapshot.FetchOptions, error) {
	space, err := h.spaceMeter.measure()
	return snapshot.FetchOptions{
		FollowerID: h.getFollowerID(), ClusterID: h.Cluster.ID, Shard: h.spec.Shard, ReserveSize: int64(getReserveSize(space.GetSize())),
		HTTPClient: rebuild.IdentifyReceiver(h.newDonorClient(), h.spec.Shard, h.directory.State()),
		DonorURLs: func() (urls []string) {
			for _, id := range listDonors() {
				if spec, found := h.findDonor(id); found {
					urls = append(urls, h.Network.URL(spec.AdminAddress))
				}
			}
			return urls
		},
		IsDistant: func(url string) bool {
			region := h.findDonorRegion(url)
			return h.getRole() == shard.RoleReader && region != "" && region != h.spec.Region
		},
		IsPaced: h.mustPaceSnapshot(), IsNearby: func(url string) bool { return h.findDonorRegion(url) == h.spec.Region },
		OpenStorage: func(directory string) (*storage.Engine, error) {
			return storage.Open(h.newStorageOptions(directory, space, h.getMemoryBudget(readMemoryLimits())))
		},
	}, err
}

// findDonorRegion returns the region of the donor at url, or "" if that is unknown.
func (h *Host) findDonorRegion(url string) string {
	for _, member := range append(h.listOtherMembers(), h.listSourceNodes()...) {
		if h.Network.URL(member.AdminAddress) == url {
			return member.Region
		}
	}
	return ""
}

// mustPaceSnapshot reports whether the node copies for a split, on which no write depends, and another node may share its disk.
func (h *Host) mustPaceSnapshot() bool {
	r, routes := h.runtime.Load(), h.routes.Load()
	if r == nil || routes == nil || !r.getProgress().AwaitsFork {
		return false
	}
	ownAddress, _, _ := net.SplitHostPort(h.spec.Peer.Address)
	return slices.ContainsFunc(routes.Shards, func(route topology.ShardRoute) bool {
		return slices.ContainsFunc(route.Nodes, func(other topology.NodeSpec) bool {
			address, _, _ := net.SplitHostPort(other.PeerAddress)
			return other.ID != h.NodeID && (other.Host == h.spec.Host || address == ownAddress)
		})
	})
}

// findDonor returns the member id of this shard, or of the one that it follows.
func (h *Host) findDonor(id string) (topology.NodeSpec, bool) {
	spec, found := h.getMembers()[id]
	if route, _ := h.getSourceRoute(); !found && route != nil {
		return route.FindNode(id)
	}
	return spec, found
}

// listDonors returns the other members, and those of a split's source. The primary, which has the most to do, comes last.
func (h *Host) listDonors() (ids []string) {
	var primary []string
	for _, member := range append(h.listOtherMembers(), h.listSourceNodes()...) {
		if member.ID == h.view.Load().Record.Primary {
			primary = []string{member.ID}
		} else {
			ids = append(ids, member.ID)
		}
	}
	return append(ids, primary...)
}

// findNeedyVoter lets one voter at a time stop voting for the duration of a snapshot.
func (r *ReplicaRuntime) findNeedyVoter(ctx context.Context) string {
	if r.host.getRole() != shard.RoleVoter && !r.getProgress().IsVoter {
		return ""
	}
	for _, voter := range r.host.pollOtherVoters(ctx) {
		isCurrent := voter.State == shard.StateStreaming || voter.State == shard.StateLeading
		if !isCurrent || voter.Disk.Damage != "" && voter.ID < r.host.NodeID {
			return voter.ID
		}
	}
	return ""
}

// serveDonor refuses while the node's own data may be errant (T4), unless the receiver can check it or an earlier process has.
func (h *Host) serveDonor(writer http.ResponseWriter, request *http.Request) {
	if !rebuild.MayFeedReceiver(request, h.spec.Shard, h.directory.State()) {
		http.Error(writer, "the node has missed the receiver's forced failover, or has a conflicting history", http.StatusServiceUnavailable)
		return
	}
	if handler := h.rebuilder.GetForwarder().Route(request); handler != nil && request.URL.Query().Get("shard") == strconv.Itoa(h.spec.Shard) {
		handler.ServeHTTP(writer, request)
		return
	}
	r := h.runtime.Load()
	if r == nil || r.ctx.Err() != nil || !r.getProgress().CanDonate && !r.describeDonor().MayServe(rebuild.ParseKeptLog(request)) {
		http.Error(writer, "the node has not caught up with the shard's history", http.StatusServiceUnavailable)
		return
	}
	r.donor.ServeHTTP(writer, request)
}

func (r *ReplicaRuntime) describeDonor() rebuild.Donor {
	return rebuild.Donor{State: r.host.directory.State(), Log: r.log, Applied: r.engine.Applied().History.Last()}
}

func (r *ReplicaRuntime) getCommitForReceiver(request *http.Request) gtid.Sequence {
	return r.describeDonor().GetCommitFor(rebuild.ParseKeptLog(request))
}

// fetchRecord implements storage.RecordSource. It takes the first copy to arrive.
func (h *Host) fetchRecord(ctx context.Context, hash uint64, sequence gtid.Sequence) []byte {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	members := h.listOtherMembers()
	records := make(chan []byte, len(members))
	for _, member := range members {
		go func() {
			record, _ := h.newMemberClient().FindRecord(ctx, member.AdminAddress, nodeapi.RecordRequest{Hash: hash, Sequence: sequence})
			records <- record
		}()
	}
	for range members {
		if record := <-records; record != nil {
			return record
		}
	}
	return nil
}

// serveRecord answers another replica's fetchRecord, unless this one may be errant (T4).
func (h *Host) serveRecord(request *http.Request) ([]byte, error) {
	body, err := jsonhttp.Decode[nodeapi.RecordRequest](request)
	r := h.runtime.Load()
	if err != nil || r == nil || !r.getProgress().CanDonate {
		return nil, err
	}
	return r.engine.FindRecord(body.Hash, body.Sequence)
}
