package nodetest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// Shard stands in for all the nodes of a shard. They follow the layout at once.
// Its exported fields may be written only within Change.
type Shard struct {
	id    int
	store *metadata.Store

	mutex sync.Mutex
	view  topology.ShardView
	// Nodes that are down close connections, silent ones do not answer, and
	// divergent ones give another checksum.
	IsDown, IsSilent, IsDivergent map[string]bool
	events                        map[string][]shard.Event
	// DeposedID names a primary that has lost its role, which the store does not know yet.
	DeposedID string
	// OnSwitchover, unless nil, runs before each switchover.
	OnSwitchover func(ctx context.Context) error
	// SpaceRefusal is what the primary reports in the field of that name.
	SpaceRefusal string
}

// Change applies edit and then does what the shard's voters would.
func (s *Shard) Change(ctx context.Context, edit func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit()
	primary, kind := s.view.Record.Primary, shard.EventAckSetChanged
	if primary == "" || s.IsDown[primary] {
		primary, kind = s.view.Plan.PreferredPrimary, shard.EventFailover
		if s.IsDown[primary] {
			primary = s.listAckSet("")[0].ID
		}
	}
	s.publish(ctx, primary, kind)
}

func (s *Shard) observe(view topology.ShardView) {
	if view.Record.Revision < s.view.Record.Revision {
		view.Record = s.view.Record
	}
	s.view = view
}

func (s *Shard) listAckSet(primary string) (members []durability.Member) {
	for _, peer := range s.view.Plan.Peers {
		if peer.ID == primary || peer.Role == shard.RoleVoter && !peer.Drained && peer.Parent == "" && !s.IsDown[peer.ID] {
			members = append(members, durability.Member{ID: peer.ID, Zone: peer.Zone, Region: peer.Region})
		}
	}
	return members
}

func (s *Shard) publish(ctx context.Context, primary string, kind shard.EventKind) {
	record := s.view.Record
	record.Configuration = durability.Configuration{Primary: primary, AckSet: s.listAckSet(primary), Rule: s.view.Plan.Rule}
	if record.Equal(s.view.Record.Configuration) {
		return
	}
	if primary != s.view.Record.Primary {
		record.Epoch, record.PrimaryEpoch = record.Epoch+1, record.Epoch+1
	}
	for ctx.Err() == nil {
		if current, err := s.store.SwapShard(ctx, s.id, record); err == nil {
			event := shard.Event{Time: time.Now(), Kind: kind, Epoch: record.Epoch, PreviousPrimary: s.view.Record.Primary, Duration: 250 * time.Millisecond}
			s.view.Record, s.events[primary] = current, append(s.events[primary], event)
			return
		}
	}
}

// node implements nodeapi.Node.
type node struct {
	*Shard
	nodeID string
}

var simulatedChecksumGTID = gtid.GTID{Epoch: 1, Sequence: 7}

func (n node) GetStatus() nodeapi.NodeStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status := nodeapi.NodeStatus{ID: n.nodeID, Shard: n.id, Events: n.events[n.nodeID]}
	status.State, status.Primary, status.PrimaryEpoch = shard.StateStarting, n.view.Record.Primary, n.view.Record.PrimaryEpoch
	for _, peer := range n.view.Plan.Peers {
		switch {
		case peer.ID != n.nodeID:
		case peer.ID == n.DeposedID:
			status.Role, status.State = peer.Role, shard.StateConnecting
		case peer.ID == status.Primary:
			status.Role, status.State, status.SpaceRefusal = shard.RolePrimary, shard.StateLeading, n.SpaceRefusal
		case peer.Parent == "":
			status.Role, status.State, status.Parent = peer.Role, shard.StateStreaming, status.Primary
		case n.IsDown[peer.Parent]:
			status.Role, status.State = peer.Role, shard.StateConnecting
		default:
			status.Role, status.State, status.Parent = peer.Role, shard.StateStreaming, peer.Parent
		}
	}
	return status
}

func (n node) Switchover(ctx context.Context, request nodeapi.SwitchoverRequest) (nodeapi.SwitchoverResult, error) {
	n.mutex.Lock()
	onSwitchover := n.OnSwitchover
	n.mutex.Unlock()
	if onSwitchover != nil {
		if err := onSwitchover(ctx); err != nil {
			return nodeapi.SwitchoverResult{}, err
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.view.Record.Primary != n.nodeID || n.view.Record.PrimaryEpoch != request.Epoch || request.Target == "" {
		return nodeapi.SwitchoverResult{}, shard.ErrNotPrimary
	}
	n.publish(context.WithoutCancel(ctx), request.Target, shard.EventSwitchover)
	return nodeapi.SwitchoverResult{Primary: n.view.Record.Primary, Epoch: n.view.Record.PrimaryEpoch}, nil
}

func (n node) ProposeChecksum(context.Context) (gtid.GTID, error) {
	return simulatedChecksumGTID, nil
}

func (n node) GetChecksum(context.Context, gtid.Sequence) (nodeapi.Checksum, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return nodeapi.Checksum{GTID: simulatedChecksumGTID, Hash: fmt.Sprint(n.IsDivergent[n.nodeID])}, nil
}

func (n node) AdoptStore(context.Context, nodeapi.AdoptStoreRequest) (nodeapi.NodeStatus, error) {
	return nodeapi.NodeStatus{}, errors.ErrUnsupported // test/operations recovers real nodes.
}
