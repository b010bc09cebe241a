// Package emulation gives the processes of a dev cluster the links and disks of
// a real deployment: delay, loss, partitions, slow disks and power loss.
//
// There is no proxy and no privilege. The supervisor publishes Conditions in a
// directory, and each process applies them to the connections that it dials, in
// both directions, and to the files that it writes.
package emulation

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/config"
)

// SelectAll is the selector that matches every process.
const SelectAll = "all"

// Selectors is a list of process ids, hosts, zones and regions.
type Selectors []string

// Match reports whether any selector names process or its location.
func (s Selectors) Match(process config.Process) bool {
	return slices.ContainsFunc(s, func(selector string) bool {
		return selector == SelectAll || selector == process.ID || selector == process.Host ||
			selector == process.Zone || selector == process.Region
	})
}

// Link describes one direction of a path. The zero value is a perfect link.
type Link struct {
	Delay time.Duration `json:"delay,omitempty"`
	// Jitter is the upper bound of a uniformly distributed extra delay.
	Jitter time.Duration `json:"jitter,omitempty"`
	// LossPercent is the share of packets that need a retransmission.
	LossPercent float64 `json:"loss_percent,omitempty"`
	// BytesPerSecond is shared by all of one sender's connections that match a
	// rule. Zero means unlimited.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
}

// Rule adds a Link's impairments to the traffic from some processes to others.
type Rule struct {
	From Selectors `json:"from"`
	// To is empty for every process that From does not match.
	To Selectors `json:"to,omitempty"`
	// IsOneWay leaves the traffic in the opposite direction alone.
	IsOneWay bool `json:"one_way,omitempty"`
	Link     Link `json:"link,omitzero"`
}

func (r Rule) match(sender, receiver config.Process) bool {
	matchForward := func(sender, receiver config.Process) bool {
		return r.From.Match(sender) && (r.To.Match(receiver) || len(r.To) == 0 && !r.From.Match(receiver))
	}
	return matchForward(sender, receiver) || !r.IsOneWay && matchForward(receiver, sender)
}

// Disk describes a node's disk. The zero value adds nothing to the real one.
type Disk struct {
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// ReadDelay is added to each read at an offset, even one that the page cache answers.
	ReadDelay time.Duration `json:"read_delay,omitempty"`
	// BytesPerSecond limits writes. Zero means unlimited.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	// IsFrozen blocks every write and fsync until it is cleared.
	IsFrozen bool `json:"frozen,omitempty"`
}

// Geography holds the links of a cluster without faults. The zero value has perfect links.
type Geography struct {
	// ZoneDelay is the one-way delay between two zones of one region.
	ZoneDelay time.Duration `json:"zone_delay"`
	// RegionLinks holds each distant region's link. Traffic between two regions
	// takes the one with the longer delay.
	RegionLinks map[string]Link `json:"region_links"`
}

// Conditions is the state of every link and disk.
type Conditions struct {
	// HasRealLinks leaves all connections alone, so that only disks are emulated.
	HasRealLinks bool      `json:"real_links,omitempty"`
	Geography    Geography `json:"geography"`
	Links        []Rule    `json:"links"`
	// Partitions hold back traffic silently. Their Link field is unused.
	Partitions []Rule `json:"partitions"`
	// Disks is keyed by node id.
	Disks map[string]Disk `json:"disks"`
}

// pathState is the combined effect of the conditions on one direction of a path.
type pathState struct {
	Link
	isBlocked bool
	// bandwidthRuleIndex is the index in Conditions.Links of the rule that set BytesPerSecond.
	bandwidthRuleIndex int
}

func (s pathState) nameBandwidthResource(sender config.Process) string {
	return fmt.Sprint("link/", sender.ID, "/", s.bandwidthRuleIndex)
}

func (c *Conditions) resolvePath(sender, receiver config.Process) pathState {
	var state pathState
	if sender.ID == receiver.ID {
		return state
	}
	state.Link = c.Geography.resolveLink(sender, receiver)
	for index, rule := range c.Links {
		if !rule.match(sender, receiver) {
			continue
		}
		state.Delay += rule.Link.Delay
		state.Jitter += rule.Link.Jitter
		state.LossPercent += rule.Link.LossPercent
		if rate := rule.Link.BytesPerSecond; rate > 0 && (state.BytesPerSecond == 0 || rate < state.BytesPerSecond) {
			state.BytesPerSecond, state.bandwidthRuleIndex = rate, index
		}
	}
	state.isBlocked = state.LossPercent >= 100 ||
		slices.ContainsFunc(c.Partitions, func(rule Rule) bool { return rule.match(sender, receiver) })
	return state
}

func (g Geography) resolveLink(sender, receiver config.Process) Link {
	if sender.Zone == receiver.Zone {
		return Link{}
	}
	link := Link{Delay: g.ZoneDelay}
	if sender.Region != receiver.Region {
		for _, region := range []string{sender.Region, receiver.Region} {
			if g.RegionLinks[region].Delay >= link.Delay {
				link = g.RegionLinks[region]
			}
		}
	}
	return link
}
