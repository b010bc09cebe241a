package node

import (
	"context"
	"net/http"
	"slices"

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

func (n *node) newRebuilder() *rebuild.Rebuilder {
	return rebuild.New(rebuild.Options{
		Directory: n.directory, ListDonors: n.listDonors, NewFetchOptions: n.newFetchOptions, Logger: n.Logger,
		MeasureRoom: func() (rebuild.Room, error) {
			space, err := n.spaceMeter.measure()
			return rebuild.Room{AvailableSize: int64(space.AvailBytes), ReserveSize: int64(getReserveSize(space.GetSize())), StartSize: getBallastSize(space)}, err
		},
		ReportRoomError: func(err error) {
			n.diskReport.update(func(status *nodeapi.DiskStatus) { status.RebuildError = formatError(err) })
		},
	})
}

func (i *instance) newRepairs() *rebuild.Replica {
	return i.node.rebuilder.NewReplica(rebuild.ReplicaOptions{
		Engine: i.engine, Log: i.log, GetProgress: i.getProgress, IsDiskFull: i.isDiskFull.Load,
		FindNeedyVoter: i.findNeedyVoter, FetchRecord: i.fetchRecord, TransferLeadership: i.transferLeadership, Stop: i.stop,
		ReportDamage: func(err error) {
			i.diskReport.update(func(status *nodeapi.DiskStatus) { status.Damage = formatError(err) })
		},
	})
}

func (i *instance) rebuild(ctx context.Context, donors []string) error {
	i.repairs.Rebuild(ctx, donors)
	return nil
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (n *node) newFetchOptions(listDonors func() []string) (snapshot.FetchOptions, error) {
	space, err := n.spaceMeter.measure()
	return snapshot.FetchOptions{
		HTTPClient: n.newDonorClient(), ClusterID: n.Cluster.ID, Shard: n.spec.Shard, ReserveSize: int64(getReserveSize(space.GetSize())),
		DonorURLs: func() (urls []string) {
			for _, id := range listDonors() {
				if spec, found := n.getMembers()[id]; found {
					urls = append(urls, n.Network.URL(spec.AdminAddress))
				}
			}
			return urls
		},
		IsDistant: func(url string) bool {
			return n.getRole() == shard.RoleReader && slices.ContainsFunc(n.listOtherMembers(), func(member topology.NodeSpec) bool {
				return n.Network.URL(member.AdminAddress) == url && member.Region != n.spec.Region
			})
		},
		OpenStorage: func(directory string) (*storage.Engine, error) {
			return storage.Open(n.newStorageOptions(directory, space, n.getMemoryBudget(readMemoryLimits())))
		},
	}, err
}

// listDonors returns the other members. The primary, which has the most to do, comes last.
func (n *node) listDonors() (ids []string) {
	var primary []string
	for _, member := range n.listOtherMembers() {
		if member.ID == n.view.Load().Record.Primary {
			primary = []string{member.ID}
		} else {
			ids = append(ids, member.ID)
		}
	}
	return append(ids, primary...)
}

// findNeedyVoter lets one voter at a time stop voting for the duration of a snapshot.
func (i *instance) findNeedyVoter(ctx context.Context) string {
	if i.getRole() != shard.RoleVoter && !i.getProgress().IsVoter {
		return ""
	}
	for _, voter := range i.pollOtherVoters(ctx) {
		isCurrent := voter.State == shard.StateStreaming || voter.State == shard.StateLeading
		if !isCurrent || voter.Disk.Damage != "" && voter.ID < i.NodeID {
			return voter.ID
		}
	}
	return ""
}

// serveDonor refuses while the node's own data may be errant (T4), unless the receiver can check it or an earlier process has.
func (n *node) serveDonor(writer http.ResponseWriter, request *http.Request) {
	i := n.instance.Load()
	if i == nil || i.ctx.Err() != nil || !i.getProgress().CanDonate && !i.describeDonor().MayServe(rebuild.ParseKeptLog(request)) {
		http.Error(writer, "the node has not caught up with the shard's history", http.StatusServiceUnavailable)
		return
	}
	i.donor.ServeHTTP(writer, request)
}

func (i *instance) describeDonor() rebuild.Donor {
	return rebuild.Donor{State: i.directory.State(), Log: i.log, Applied: i.engine.Applied().History.Last()}
}

func (i *instance) getCommitForReceiver(request *http.Request) gtid.Sequence {
	return i.describeDonor().GetCommitFor(rebuild.ParseKeptLog(request))
}

// fetchRecord implements storage.RecordSource. It takes the first copy to arrive.
func (n *node) fetchRecord(ctx context.Context, hash uint64, sequence gtid.Sequence) []byte {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	members := n.listOtherMembers()
	records := make(chan []byte, len(members))
	for _, member := range members {
		go func() {
			record, _ := n.newMemberClient().FindRecord(ctx, member.AdminAddress, nodeapi.RecordRequest{Hash: hash, Sequence: sequence})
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
func (n *node) serveRecord(request *http.Request) ([]byte, error) {
	body, err := jsonhttp.Decode[nodeapi.RecordRequest](request)
	i := n.instance.Load()
	if err != nil || i == nil || !i.getProgress().CanDonate {
		return nil, err
	}
	return i.engine.FindRecord(body.Hash, body.Sequence)
}
