package adminapi

import "example.com/cascade/internal/control/nodeapi"

// MaxToleranceCount limits Tolerance.NodeCount, which is found by trying every set of failures.
const MaxToleranceCount = 3

// Tolerance says which further failures a shard or the store survives without an
// operator. It is zero for one that does not work now.
type Tolerance struct {
	// Unknown is true if the controller lacks the shard's drains and pauses. The other fields are then zero.
	Unknown bool `json:"unknown,omitempty"`
	// NodeCount is the number of voters, or of controllers, that may fail at once, whichever they are.
	NodeCount int `json:"node_count"`
	// Zone is true if any one zone may fail instead.
	Zone bool `json:"zone"`
	// CriticalNodes and CriticalZones name those whose failure alone is not survived.
	CriticalNodes []string `json:"critical_nodes,omitempty"`
	CriticalZones []string `json:"critical_zones,omitempty"`
}

// StoreStatus describes the store as the answering controller sees it.
type StoreStatus struct {
	// Reachable is true if a quorum of its members answered.
	Reachable bool `json:"reachable"`
	// Tolerance is nil for an external store, whose members are unknown.
	Tolerance *Tolerance `json:"tolerance,omitempty"`
}

// BackupStatus says how far a shard can be restored.
type BackupStatus struct {
	nodeapi.BackupProgress
	// AgeMs is the time since CurrentAt, on the controller's clock.
	AgeMs int64 `json:"age_ms"`
}

// NodeHealth is the verdict on a node that every view of the status shows.
type NodeHealth string

// The verdicts on a node.
const (
	NodeCurrent  NodeHealth = "current"  // serves current data
	NodeDegraded NodeHealth = "degraded" // answers, but lags, has no stream or has a fault of its own
	NodeFailed   NodeHealth = "failed"   // unreachable, errant, or a primary that cannot commit
)
