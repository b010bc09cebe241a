// Package topology describes a cluster's shards, their members and trees, and the routes that clients follow.
package topology

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
)

// NodeSpec describes one member of a shard.
type NodeSpec struct {
	// ID is unique in the cluster.
	ID    string `json:"id"`
	Shard int    `json:"shard"`
	// Role is RoleVoter, RoleRelay or RoleReader.
	Role   shard.Role `json:"role"`
	Host   string     `json:"host"`
	Zone   string     `json:"zone"`
	Region string     `json:"region"`
	// ClientAddress serves RESP, PeerAddress replication, and AdminAddress HTTP.
	ClientAddress string `json:"client_address"`
	PeerAddress   string `json:"peer_address"`
	AdminAddress  string `json:"admin_address"`
	// Promotable allows a voter to become the primary.
	Promotable bool `json:"promotable,omitempty"`
	// NeverPrimary marks a former voter that was not promotable, and will not be as a voter again.
	NeverPrimary bool `json:"never_primary,omitempty"`
	// IsSpare marks a node that the cluster file lists without a shard.
	IsSpare bool `json:"is_spare,omitempty"`
	// Drained keeps the primary role, the ack set, children and clients away.
	Drained bool `json:"drained,omitempty"`
}

// ListAddresses returns the client, peer and admin address.
func (n NodeSpec) ListAddresses() []string {
	return []string{n.ClientAddress, n.PeerAddress, n.AdminAddress}
}

// Layout is the membership and the tree of one shard. It changes only by
// compare-and-swap on Revision, which keeps the tree acyclic (T1).
type Layout struct {
	Revision int64 `json:"-"`
	// StoreID is the identity that the shard has in the store from which the layout was read.
	StoreID string              `json:"-"`
	Nodes   map[string]NodeSpec `json:"nodes"`
	// Parents maps a node to its parent. A node without an entry streams from
	// the current primary.
	Parents map[string]string `json:"parents"`
	// Pins maps a node to the parent that an operator chose. Parents departs
	// from it only while that parent is unusable.
	Pins map[string]string `json:"pins"`
	Rule durability.Rule   `json:"rule"`
	// PreferredPrimary wins among equally advanced candidates.
	PreferredPrimary string `json:"preferred_primary,omitempty"`
	// Successor is the voter that the planner expects to replace the primary, if shards share hosts.
	Successor string `json:"successor,omitempty"`
	// PrimaryRegion is the region that the cluster file or an operator has chosen for the primary. Read it with GetPrimaryRegion.
	PrimaryRegion string `json:"primary_region,omitempty"`
	// MaxRegionLag is that of shard.Plan.
	MaxRegionLag time.Duration `json:"max_region_lag_ns,omitempty"`
	// Paused stops automatic failover and tree repair.
	Paused bool `json:"paused,omitempty"`
	// RecoveryEpoch is the epoch of the last store recovery or forced failover,
	// or 0. A node that has seen only lower epochs missed it, and is fenced.
	RecoveryEpoch gtid.Epoch `json:"recovery_epoch,omitempty"`
	// Unfenced holds the nodes that a recovery could not reach, as they were before it, until they
	// adopt its store. They may serve a lost history. A voter's entry outlasts its removal.
	// A node that is added after a recovery may serve that history too. Its entry has only its ID.
	Unfenced map[string]NodeSpec `json:"unfenced,omitempty"`
	// FormerVoters holds the demoted and removed voters until a working primary and its ack set have read that change (S5).
	FormerVoters map[string]NodeSpec `json:"former_voters,omitempty"`
	// RemovedOldVoters holds the voters that were removed while they may have had the only copy of what a forced failover lost.
	RemovedOldVoters map[string]bool `json:"removed_old_voters,omitempty"`
	// MinIssueTimes maps each ID that has ever been removed to the Unix time before which
	// its certificates are revoked. That is AllRevoked until the ID's new node has answered.
	MinIssueTimes map[string]int64 `json:"min_issue_times,omitempty"`
	// AdmittedKeys maps an ID that was added again to the keys that its node has held since. They replace the comparison of times.
	AdmittedKeys map[string][]string `json:"admitted_keys,omitempty"`
	// Replacements maps each spare node whose automatic replacement of another is unfinished to its state.
	Replacements map[string]Replacement `json:"replacements,omitempty"`
	// Withdrawn holds the spare nodes of canceled replacements, until they have erased their data.
	Withdrawn map[string]bool `json:"withdrawn,omitempty"`
	// Source is set while the shard is the child of a split, until its copies are as safe as those of the source.
	Source *SplitSource `json:"source,omitempty"`
	// Split is set for ever if a split creates or has created the shard.
	Split *SplitState `json:"split,omitempty"`
	// FormatVersion is the shard's active version. It never falls.
	FormatVersion shard.FormatVersion `json:"format_version,omitempty"`
}

// SplitSource names the shard whose nodes give their committed frames and snapshots to those of a child shard.
type SplitSource struct {
	Shard int `json:"shard"`
	// FirstPrimary is the child's Layout.PreferredPrimary. Clients go there until the child publishes a primary.
	FirstPrimary string `json:"first_primary,omitempty"`
	// Split tells the nodes of both sides the slots, for a recovery without the store. It is nil if release 0.5.0 has written the value.
	Split *split.Split `json:"split,omitempty"`
}

// AllRevoked is the value of Layout.MinIssueTimes that no certificate meets.
const AllRevoked = math.MaxInt64

// NewLayout returns a layout in which every node streams from the primary.
func NewLayout(nodes []NodeSpec, rule durability.Rule) Layout {
	layout := Layout{Rule: rule}.Clone()
	for _, node := range nodes {
		layout.Nodes[node.ID] = node
	}
	return layout
}

// Clone returns a copy whose maps are not nil and may be changed.
func (l Layout) Clone() Layout {
	l.Nodes, l.Parents, l.Pins = cloneMap(l.Nodes), cloneMap(l.Parents), cloneMap(l.Pins)
	l.Unfenced, l.MinIssueTimes, l.AdmittedKeys = cloneMap(l.Unfenced), cloneMap(l.MinIssueTimes), cloneMap(l.AdmittedKeys)
	l.Replacements, l.Withdrawn, l.FormerVoters = cloneMap(l.Replacements), cloneMap(l.Withdrawn), cloneMap(l.FormerVoters)
	l.RemovedOldVoters = cloneMap(l.RemovedOldVoters)
	return l
}

func cloneMap[V any](source map[string]V) map[string]V {
	clone := make(map[string]V, len(source))
	maps.Copy(clone, source)
	return clone
}

// Equal reports whether both layouts have the same contents, at any revision.
func (l Layout) Equal(other Layout) bool {
	return l.HasSameIntent(other) && l.Successor == other.Successor && maps.Equal(l.Parents, other.Parents) && maps.Equal(l.Unfenced, other.Unfenced) &&
		maps.Equal(l.MinIssueTimes, other.MinIssueTimes) && maps.EqualFunc(l.AdmittedKeys, other.AdmittedKeys, slices.Equal) &&
		maps.Equal(l.Replacements, other.Replacements) && maps.Equal(l.Withdrawn, other.Withdrawn) && maps.Equal(l.FormerVoters, other.FormerVoters) &&
		maps.Equal(l.RemovedOldVoters, other.RemovedOldVoters)
}

// HasSameIntent reports whether both layouts are equal apart from Parents, Successor, Unfenced, the former voters, the certificates and the replacements,
// which the planner derives from the other fields and the nodes' health.
func (l Layout) HasSameIntent(other Layout) bool {
	return l.Rule == other.Rule && l.PreferredPrimary == other.PreferredPrimary && l.PrimaryRegion == other.PrimaryRegion && l.Paused == other.Paused &&
		l.MaxRegionLag == other.MaxRegionLag && l.RecoveryEpoch == other.RecoveryEpoch && l.FormatVersion == other.FormatVersion &&
		maps.Equal(l.Nodes, other.Nodes) && maps.Equal(l.Pins, other.Pins) && reflect.DeepEqual(l.Source, other.Source) && reflect.DeepEqual(l.Split, other.Split)
}

// AddNode adds node to a result of Clone.
func (l Layout) AddNode(node NodeSpec) {
	l.Nodes[node.ID] = node
	delete(l.Withdrawn, node.ID)
	delete(l.RemovedOldVoters, node.ID)
	if _, isUnfenced := l.Unfenced[node.ID]; !isUnfenced && l.RecoveryEpoch != 0 {
		l.Unfenced[node.ID] = NodeSpec{ID: node.ID}
	}
}

// RevokeCertificates revokes those of the removed node id in a result of Clone.
func (l Layout) RevokeCertificates(id string) {
	l.MinIssueTimes[id] = AllRevoked
	delete(l.AdmittedKeys, id)
}

// MarkUnfenced records node in Unfenced of a result of Clone, unless an earlier recovery has.
func (l Layout) MarkUnfenced(node NodeSpec) {
	if !l.HasMissedRecovery(node.ID) {
		l.Unfenced[node.ID] = node
	}
}

// HasMissedRecovery reports whether node id is unfenced because a recovery could not reach it.
func (l Layout) HasMissedRecovery(id string) bool { return l.Unfenced[id].Role != "" }

// IsOldVoter reports whether node id was a voter that a recovery could not reach, and has not returned since.
func (l Layout) IsOldVoter(id string) bool { return l.Unfenced[id].Role == shard.RoleVoter }

// ListRemovedOldVoters returns RemovedOldVoters in ascending order, with those that releases up to 0.5.0 have removed and not fenced.
func (l Layout) ListRemovedOldVoters() []string {
	ids := slices.Collect(maps.Keys(l.RemovedOldVoters))
	for id := range l.Unfenced {
		if _, isMember := l.Nodes[id]; !isMember && l.IsOldVoter(id) && !l.RemovedOldVoters[id] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ListNodes returns the members sorted by ID.
func (l Layout) ListNodes() []NodeSpec {
	nodes := make([]NodeSpec, 0, len(l.Nodes))
	for _, id := range slices.Sorted(maps.Keys(l.Nodes)) {
		nodes = append(nodes, l.Nodes[id])
	}
	return nodes
}

// ListRoutedNodes is ListNodes with the unfenced nodes as drained, which keeps clients away from them.
func (l Layout) ListRoutedNodes() []NodeSpec {
	nodes := l.ListNodes()
	for index, node := range nodes {
		if _, isUnfenced := l.Unfenced[node.ID]; isUnfenced {
			nodes[index].Drained = true
		}
	}
	return nodes
}

// GetPrimaryRegion returns where the primary belongs: PrimaryRegion if that has a promotable voter,
// or else the region with most of those. It returns "" if several regions have equally many.
func (l Layout) GetPrimaryRegion() (primaryRegion string) {
	voterCounts, highestCount := make(map[string]int), 0
	for _, node := range l.Nodes {
		if node.Promotable {
			voterCounts[node.Region]++
		}
	}
	if voterCounts[l.PrimaryRegion] > 0 {
		return l.PrimaryRegion
	}
	for region, count := range voterCounts {
		if count > highestCount {
			primaryRegion, highestCount = region, count
		} else if count == highestCount {
			primaryRegion = ""
		}
	}
	return primaryRegion
}

// BuildPlan returns the part of the layout that the protocol acts on.
func (l Layout) BuildPlan() shard.Plan {
	plan := shard.Plan{
		Rule: l.Rule, PreferredPrimary: l.PreferredPrimary, PrimaryRegion: l.GetPrimaryRegion(), MaxRegionLag: l.MaxRegionLag,
		FailoverPaused: l.Paused, FormatVersion: l.FormatVersion, LayoutRevision: l.Revision,
	}
	for _, node := range l.ListNodes() {
		plan.Peers = append(plan.Peers, shard.Peer{
			ID: node.ID, Role: node.Role, Zone: node.Zone, Region: node.Region,
			Parent: l.Parents[node.ID], Promotable: node.Promotable, Drained: node.Drained, IsPlannedSuccessor: node.ID == l.Successor,
		})
	}
	return plan
}

// ShardView is what a node knows of its own shard. It must not be changed.
type ShardView struct {
	Record shard.Record
	Plan   shard.Plan
	Nodes  map[string]NodeSpec
	// Unfenced, MinIssueTimes and AdmittedKeys are those of the Layout.
	Unfenced      map[string]NodeSpec `json:",omitempty"`
	MinIssueTimes map[string]int64    `json:",omitempty"`
	AdmittedKeys  map[string][]string `json:",omitempty"`
	// SignedLayout and SignedRecovery are those of the Shard.
	SignedLayout   []byte `json:",omitempty"`
	SignedRecovery []byte `json:"-"`
}
