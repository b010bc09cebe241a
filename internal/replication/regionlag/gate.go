// Package regionlag bounds what the loss of the primary's region can lose, for the setting max_region_lag.
// It has no I/O or clock. Comments cite the rules of docs/protocol.md.
package regionlag

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// samplesPerLag bounds a Gate's memory. A write counts as acknowledged earlier than it was by up to maxLag/samplesPerLag.
const samplesPerLag = 32

// driftDivisor makes a write old 1% early, so that the bound also holds in real time if the primary's clock runs slow.
const driftDivisor = 100

// Gate decides when a primary may reply (R1). It does not hold back commits, because relays and readers receive only committed frames.
type Gate struct {
	maxLag time.Duration
	// required ends the writes that were acknowledged more than maxLag ago.
	required gtid.Sequence
	// recent holds the later ones, the oldest first.
	recent []sample
}

// sample says that the writes after the previous sample, up to last, were acknowledged no earlier than at.
type sample struct {
	last gtid.Sequence
	at   time.Duration
}

// NewGate returns the gate of a new primary, or of a new bound. Any of the writes up to inherited may have been acknowledged long ago (R2).
func NewGate(maxLag time.Duration, inherited gtid.Sequence) Gate {
	return Gate{maxLag: maxLag, required: inherited}
}

// Admit reports whether replies may be sent at now, if another region holds the log up to held.
// If so, the writes up to commit count as acknowledged. The clock of now must also run while the process is paused.
func (g *Gate) Admit(now time.Duration, commit, held gtid.Sequence) bool {
	for len(g.recent) > 0 && now-g.recent[0].at >= g.maxLag-g.maxLag/driftDivisor {
		g.required, g.recent = max(g.required, g.recent[0].last), slices.Delete(g.recent, 0, 1)
	}
	if held < g.required {
		return false
	}
	switch count := len(g.recent); {
	case commit <= g.required || count > 0 && commit <= g.recent[count-1].last:
	case count > 0 && now-g.recent[count-1].at < g.maxLag/samplesPerLag:
		g.recent[count-1].last = commit
	default:
		g.recent = append(g.recent, sample{commit, now})
	}
	return true
}

// GetRequired returns the end of the log that another region must hold, as of the last Admit.
func (g *Gate) GetRequired() gtid.Sequence { return g.required }

// GetMaxLag returns the bound, which is 0 in the zero value.
func (g *Gate) GetMaxLag() time.Duration { return g.maxLag }
