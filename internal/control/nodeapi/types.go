// Package nodeapi defines a node's admin API: its JSON types, a client, and a
// handler that serves a Node.
//
//	GET  /v1/status                 NodeStatus
//	POST /v1/switchover             SwitchoverRequest -> SwitchoverResult
//	POST /v1/checksum               ChecksumFrame
//	GET  /v1/checksum?sequence=N    Checksum
//	POST /v1/adopt-store            AdoptStoreRequest -> NodeStatus
//	POST /v1/backup                 BackupReport
//	POST /v1/split/fork             split.Split -> split.Result
//	POST /v1/split/abort            split.Split -> split.Result
package nodeapi

import (
	"context"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
)

// Node is the server side of the API. An error is a refusal and its reason.
type Node interface {
	// GetStatus must be quick and must not wait for the disk.
	GetStatus() NodeStatus
	// Switchover hands over the primary role, and returns when the successor
	// is published.
	Switchover(ctx context.Context, request SwitchoverRequest) (SwitchoverResult, error)
	// ProposeChecksum commits a frame at which every node checksums its state.
	ProposeChecksum(ctx context.Context) (gtid.GTID, error)
	// GetChecksum waits for the checksum at the frame that ends at sequence.
	GetChecksum(ctx context.Context, sequence gtid.Sequence) (Checksum, error)
	// AdoptStore durably accepts another store identity (S3). Unless the node has
	// the request's origin, it stops being the primary, and acknowledges nothing
	// until it reads a shard record with that identity.
	AdoptStore(ctx context.Context, request AdoptStoreRequest) (NodeStatus, error)
}

// NodeStatus is a node's report on itself.
type NodeStatus struct {
	shard.Status
	shard.Build
	// ClusterID is empty in the status of a release before format version 4.
	ClusterID string `json:"cluster_id,omitempty"`
	// Certificate is the one that the node presents on new connections.
	network.Certificate
	// OutdatedReader is an older build that has recently read the log or a snapshot.
	OutdatedReader *shard.Build `json:"outdated_reader,omitempty"`

	ID          string    `json:"id"`
	Shard       int       `json:"shard"`
	AppliedGTID gtid.GTID `json:"applied_gtid"`
	// LagMs is the age of the node's knowledge of the committed history.
	LagMs float64 `json:"lag_ms"`
	// IsLinkLimited is true if the link from Parent causes the lag. Detail then describes it.
	IsLinkLimited bool               `json:"link_limited,omitempty"`
	StartedAt     time.Time          `json:"started_at"`
	Clock         shardclock.Reading `json:"clock,omitzero"`
	// ClockOffset is how far Clock.Wall is outside the time of the Client's request.
	ClockOffset time.Duration `json:"-"`
	// ClientError says why clients cannot connect to the node, if they cannot.
	ClientError string `json:"client_error,omitempty"`
	// OutdatedClient is the address of a connected gateway or Go client that cannot follow a split, if there is one.
	OutdatedClient string `json:"outdated_client,omitempty"`
	// Outbox describes the primary's payments that wait for other shards.
	Outbox channel.Report `json:"outbox,omitzero"`
	// StoreError says why the node cannot read the store, if it cannot.
	StoreError string `json:"store_error,omitempty"`
	// LayoutStoreID and LayoutRevision identify the layout that the node follows.
	LayoutStoreID  string `json:"layout_store_id,omitempty"`
	LayoutRevision int64  `json:"layout_revision,omitempty"`
	// PrimaryRegion, PlannedRegionLag, Unfenced, MinIssueTimes and AdmittedKeys are those of that layout. A recovery of the store takes them from here.
	PrimaryRegion    string                       `json:"primary_region,omitempty"`
	PlannedRegionLag time.Duration                `json:"planned_region_lag_ns,omitempty"`
	Unfenced         map[string]topology.NodeSpec `json:"unfenced,omitempty"`
	MinIssueTimes    map[string]int64             `json:"min_issue_times,omitempty"`
	AdmittedKeys     map[string][]string          `json:"admitted_keys,omitempty"`
	// SpareMembers are the members of that layout whose shard the cluster file does not give.
	SpareMembers []topology.NodeSpec `json:"spare_members,omitempty"`
	// SplitChildren lists the shards that follow this one, by the node's routes. Any of them may have forked.
	SplitChildren []int `json:"split_children,omitempty"`
	// RoutedSplits describes those splits, and the one that creates this shard, as far as the routes have their slots.
	RoutedSplits []topology.RoutedSplit `json:"routed_splits,omitempty"`
	// RestoredStoreID names a store that the node ignores, because it has gone back in time (S3).
	RestoredStoreID string `json:"restored_store_id,omitempty"`
	// SignedRecoveryEpoch is the epoch of Route.SignedRecovery, with which the node fences voters of earlier histories.
	SignedRecoveryEpoch gtid.Epoch `json:"signed_recovery_epoch,omitempty"`
	// LoggedRule is the rule of the last configuration frame in the node's log, if it has one.
	LoggedRule durability.Rule `json:"logged_rule,omitempty"`
	// IsLogUnopened is true while the node waits for storage, after which it continues with its own log.
	IsLogUnopened bool `json:"log_unopened,omitempty"`
	// IsSyncStalled is true while the node's log has frames that its disk does not sync.
	IsSyncStalled bool `json:"sync_stalled,omitempty"`
	// IsLagUnknown is true if LagMs is only a lower bound, because nothing tells the age of the node's data.
	IsLagUnknown bool `json:"lag_unknown,omitempty"`
	// SpaceRefusal says why the node, as the primary, refuses writes that add data.
	SpaceRefusal string `json:"space_refusal,omitempty"`
	// UnreachableVoters lists the voters in other regions that did not answer this voter's last poll.
	UnreachableVoters []string `json:"unreachable_voters,omitempty"`
	// IsRedirecting is true while a former primary still carries its clients' requests.
	IsRedirecting bool `json:"redirecting,omitempty"`
	// Location is empty in the status of releases up to 0.5.0.
	Location shard.Location `json:"location,omitempty"`
	// PID and DataDirectory locate the node on its host.
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_directory"`
	Counters      Counters `json:"counters"`
	// Addresses holds the client, peer and admin address in the node's cluster file.
	Addresses []string   `json:"addresses,omitempty"`
	Disk      DiskStatus `json:"disk"`
	// Backup is nil while the node does not know whether its shard is backed up.
	Backup *BackupProgress `json:"backup,omitempty"`
	// Events holds the most recent events, oldest first. The controller polls
	// every node each second, so a node keeps at most MaxEventCount.
	Events []shard.Event `json:"events,omitempty"`
}

// LacksStorage reports whether the node runs no replica until it has fetched a snapshot.
func (s NodeStatus) LacksStorage() bool {
	return s.State == shard.StateRebuilding && s.Durable.Incarnation == ""
}

// OpeningDetail is the Detail of a status that lacks the node's log and durable state.
const OpeningDetail = "the node is opening its data directory"

// MaxEventCount is the limit on NodeStatus.Events.
const MaxEventCount = 32

// Counters are totals since the node's process started, except RSSBytes.
type Counters struct {
	// Snapshots counts the node's own rebuilds from a snapshot.
	Snapshots uint64 `json:"snapshots"`
	// StreamOpens counts the streams that the node opened to a parent.
	StreamOpens uint64 `json:"stream_opens"`
	// BytesSent counts replication bytes sent to other nodes.
	BytesSent  uint64  `json:"bytes_sent"`
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   uint64  `json:"rss_bytes"`
}

// SwitchoverRequest asks a primary to hand over its role.
type SwitchoverRequest struct {
	// Target is the successor, or empty for the best eligible voter.
	Target string `json:"target"`
	// Epoch, unless 0, is the epoch to end. A primary of another epoch refuses,
	// so a delayed request cannot start a second switchover.
	Epoch gtid.Epoch `json:"epoch,omitempty"`
}

// SwitchoverResult names the published successor.
type SwitchoverResult struct {
	Primary string     `json:"primary"`
	Epoch   gtid.Epoch `json:"epoch"`
}

// ChecksumFrame names a committed checksum frame.
type ChecksumFrame struct {
	GTID gtid.GTID `json:"gtid"`
}

// Checksum summarizes a node's whole state at GTID.
type Checksum struct {
	GTID     gtid.GTID `json:"gtid"`
	Hash     string    `json:"hash"`
	KeyCount uint64    `json:"key_count"`
	// Damaged describes the first of the DamagedCount collections whose header and members disagree.
	Damaged      []string `json:"damaged,omitempty"`
	DamagedCount int      `json:"damaged_count,omitempty"`
}

// AdoptStoreRequest names the store identity to adopt.
type AdoptStoreRequest struct {
	StoreID string `json:"store_id"`
	// Origin is that of the shard's record in that store, if it has one (S7).
	Origin *shard.Origin `json:"origin,omitempty"`
	// SignedRecovery is that of the shard, for a node that may not read the store. Release 0.4.0 refuses the field.
	SignedRecovery []byte `json:"signed_recovery,omitempty"`
}

// NeedsRestart reports whether a node with state must be fenced to adopt the store.
func (r AdoptStoreRequest) NeedsRestart(state shard.DurableState) bool {
	return state.StoreID != r.StoreID && (state.Election == nil || !state.Election.Origin.IsSame(r.Origin))
}
