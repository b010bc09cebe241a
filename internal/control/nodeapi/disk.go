package nodeapi

import (
	"context"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
)

// SpaceState says how full a node's disk is. It is empty until it has been measured.
type SpaceState string

// The states of a disk's space.
const (
	SpaceOK   SpaceState = "ok"
	SpaceLow  SpaceState = "low"  // an operator should free or add space
	SpaceFull SpaceState = "full" // only the reserve for deletions and compactions is left
)

// DiskStatus describes the space and the integrity of a node's data directory.
type DiskStatus struct {
	Space          SpaceState `json:"space"`
	TotalBytes     uint64     `json:"total_bytes"`
	AvailableBytes uint64     `json:"available_bytes"`
	// SpaceLimit names what bounds AvailableBytes, such as a quota. It is empty for the free blocks of the file system.
	SpaceLimit string `json:"space_limit,omitempty"`
	// Damage describes damaged storage that has not been repaired yet.
	Damage string `json:"damage,omitempty"`
	// RebuildError says why a snapshot cannot be received now.
	RebuildError string `json:"rebuild_error,omitempty"`
	// IsWarming is set after a start, until storage can serve at full speed.
	IsWarming      bool           `json:"is_warming,omitempty"`
	BudgetShortage BudgetShortage `json:"budget_shortage,omitzero"`
	// ScrubbedAt is when this process last finished reading all its data without an error.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}

// BudgetDayCount is the time for which BudgetShortage.RequiredBytes lasts.
const BudgetDayCount = 30

// BudgetShortage is zero unless the filters of a node's keys will soon outgrow memory_budget.
type BudgetShortage struct {
	SecondsLeft int64 `json:"seconds_left"`
	// RequiredBytes is the memory_budget that their recent growth needs.
	RequiredBytes int64 `json:"required_bytes"`
}

// RecordPath answers a RecordRequest with the record's bytes, or with null.
const RecordPath = "/v1/snapshot/record"

// RecordRequest names a payment record that is damaged on the caller's disk.
type RecordRequest struct {
	Hash     uint64        `json:"hash,string"`
	Sequence gtid.Sequence `json:"sequence"`
}

// FindRecord returns a node's copy of a record, or nil if it has none.
func (c *Client) FindRecord(ctx context.Context, address string, request RecordRequest) ([]byte, error) {
	return jsonhttp.Call[[]byte](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RecordPath, request)
}

// FormatSpaceLimit returns SpaceLimit as the end of a message about the disk's space.
func (s DiskStatus) FormatSpaceLimit() string {
	if s.SpaceLimit == "" {
		return ""
	}
	return " (limit: " + s.SpaceLimit + ")"
}
