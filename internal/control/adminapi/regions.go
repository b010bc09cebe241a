package adminapi

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/shard"
)

// ParseRegionLag converts a duration, "off" or "default" to a value of shard.Plan.MaxRegionLag.
func ParseRegionLag(text string) (time.Duration, error) {
	switch maxLag, err := time.ParseDuration(text); {
	case text == "default":
		return 0, nil
	case text == "off":
		return shard.RegionLagOff, nil
	case err == nil && maxLag >= shard.MinRegionLag:
		return maxLag, nil
	}
	return 0, fmt.Errorf("max_region_lag=%.64q: expected a duration of at least %s, off or default", text, shard.MinRegionLag)
}

// FormatRegionLag is the inverse of ParseRegionLag.
func FormatRegionLag(maxLag time.Duration) string {
	switch maxLag {
	case 0:
		return "default"
	case shard.RegionLagOff:
		return "off"
	}
	return maxLag.String()
}

// RegionLoss says what the loss of a whole region would do to a shard now.
type RegionLoss struct {
	// Survives is true if any one region may be lost: writes then resume without an operator, and none is lost.
	Survives bool `json:"survives"`
	// Unknown is true if no loss would lose a write, but whether writes would go on cannot be told. Survives is then false.
	Unknown bool `json:"unknown,omitempty"`
	// CriticalRegions names those whose loss stops writes.
	CriticalRegions []string `json:"critical_regions,omitempty"`
	// Loses says which acknowledged writes only the primary's region holds.
	Loses LossExtent `json:"loses"`
	// LossMs is, for LossRecent, about how far back those writes reach.
	LossMs int64 `json:"loss_ms"`
	// MaxRegionLagMs is the bound that the primary enforces, or 0.
	MaxRegionLagMs int64 `json:"max_region_lag_ms,omitempty"`
}

// LossExtent is a value of RegionLoss.Loses.
type LossExtent string

// The extents of a loss.
const (
	LossNothing    LossExtent = "nothing"    // each commit needs another region
	LossRecent     LossExtent = "recent"     // another region follows with a lag
	LossEverything LossExtent = "everything" // no other region is known to have a replica
)
