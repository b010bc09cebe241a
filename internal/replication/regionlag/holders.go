package regionlag

import (
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const (
	// QueryInterval paces a primary's queries.
	QueryInterval = 25 * time.Millisecond
	// UrgentQueryInterval replaces it for a primary that has just begun to withhold its replies.
	UrgentQueryInterval = 5 * time.Millisecond
	// ProbeInterval paces the queries of the other voters, which keep their connections from closing.
	ProbeInterval = 250 * time.Millisecond
	// HandoverDelay is how long only other voters may hear that another region has caught up, before one of them takes over.
	// After an outage the primary's own report may just come later than theirs.
	HandoverDelay = 2 * ProbeInterval
	// SyncDuration is how long a node syncs each frame at once after a query with RequestsSync.
	SyncDuration = time.Second
)

// Query asks a relay or reader in another region for its Report.
type Query struct {
	// RequestsSync is true if the primary depends on this node's syncs.
	RequestsSync bool `cbor:",omitempty"`
}

// Report says how much of its log a node holds durably.
type Report struct {
	Synced gtid.GTID
	// IsVerified is true if the log has matched a primary's history since the node started (D4).
	IsVerified bool `cbor:",omitempty"`
}

// Holders is what a primary knows of the relays and readers in other regions. The zero value knows nothing.
type Holders struct {
	synced map[string]gtid.Sequence
	// best is the node with the highest value in synced.
	best string
	turn int
}

// Record takes a report of node id, which must be in another region. It replaces the last one, since the
// node may have lost its disk. A log that is not verified, or is no prefix of history, proves nothing (R3).
func (h *Holders) Record(id string, report Report, history gtid.Set) {
	sequence := report.Synced.Sequence
	if !history.Contains(report.Synced) {
		sequence = 0
	} else if !report.IsVerified {
		sequence = min(sequence, h.synced[id])
	}
	if h.synced == nil {
		h.synced = map[string]gtid.Sequence{}
	}
	h.synced[id] = sequence
	h.findBest()
}

// findBest breaks ties by ID, so that a simulation replays exactly.
func (h *Holders) findBest() {
	h.best = ""
	for id, sequence := range h.synced {
		if h.best == "" || sequence > h.synced[h.best] || sequence == h.synced[h.best] && id < h.best {
			h.best = id
		}
	}
}

// GetHeld returns the end of the longest log that one of them has reported.
func (h *Holders) GetHeld() gtid.Sequence { return h.synced[h.best] }

// PlanQueries calls send for the next queries to remote, which lists the relays and readers in other regions. Those go to the
// relays, to the most advanced node, and to one more in turn. It forgets the nodes that have left remote.
func (h *Holders) PlanQueries(remote []shard.Peer, send func(id string, query Query)) {
	h.turn++
	known := make(map[string]gtid.Sequence, len(h.synced))
	for index, peer := range remote {
		if sequence, found := h.synced[peer.ID]; found {
			known[peer.ID] = sequence
		}
		if isNeeded := peer.Role == shard.RoleRelay || peer.ID == h.best; isNeeded || index == h.turn%len(remote) {
			send(peer.ID, Query{RequestsSync: isNeeded})
		}
	}
	h.synced = known
	h.findBest()
}
