package simulator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/timeouts"
)

const (
	// maxTailBacklog is tiny, so that returning voters are redirected (T5).
	maxTailBacklog = 20
	homeRegion     = "home"
)

// These are the product's defaults.
var electionTimeout, failureTimeout = timeouts.Default.ElectionTimeout, timeouts.Default.FailureTimeout

// baseRules are the rules that voters in at most two regions can satisfy.
var baseRules = []durability.Rule{durability.Majority, durability.CrossZone, durability.CrossRegion, durability.All}

// config holds what stays fixed during a run.
type config struct {
	voterCount, relayCount, readerCount int
	// idPrefix starts the ID of each node.
	idPrefix string
	// hasRemoteVoter puts voter3 in another region, as cross_region needs.
	hasRemoteVoter bool
	// hasThreeRegions deals the voters out to voterRegions, of which the first is the primary region.
	hasThreeRegions bool
	// hasDistantZones spreads the relays and readers over three zones, so that they can meet a rule.
	hasDistantZones bool
	rule            durability.Rule
	minAckSetSize   int
	// maxRegionLag is that of protocol.Options.
	maxRegionLag time.Duration
	// recentEpochCount is the number of epochs that the protocol sees exactly in a GTID set.
	recentEpochCount int
	// formatVersion is the one at which the shard starts.
	formatVersion shard.FormatVersion
	// usesSingleFsync is the setting single_fsync.
	usesSingleFsync bool
	// skipsSharedEpochs is that of protocol.Options.
	skipsSharedEpochs bool

	segmentSize, cacheSize, retentionSize int64
	maxAppendSize                         int

	// The longest fault-free durations.
	requestInterval, syncLatency, zoneLatency, regionLatency time.Duration
}

func drawConfig(random *rand.Rand) config {
	c := config{
		voterCount:       drawElement(random, 3, 5),
		relayCount:       drawElement(random, 0, 1, 1, 2),
		readerCount:      drawElement(random, 0, 1, 2, 3),
		rule:             drawElement(random, durability.Majority, drawElement(random, baseRules...)),
		minAckSetSize:    drawElement(random, 2, 2, 2, 3),
		formatVersion:    drawElement(random, shard.MinFormatVersion, shard.MinFormatVersion, shard.MaxFormatVersion),
		recentEpochCount: drawElement(random, 1, 2, 4, gtid.RecentEpochCount),
		segmentSize:      drawElement[int64](random, 512, 1024, 2048),
		cacheSize:        drawElement[int64](random, 256, 4096, 65536),
		retentionSize:    drawElement[int64](random, 2048, 16384, 1<<20, 1<<20),
		maxAppendSize:    drawElement(random, 1, 256, 4096),
		requestInterval:  drawMilliseconds(random, 40, 100, 250),
		syncLatency:      drawMilliseconds(random, 1, 1, 4, 10),
		zoneLatency:      drawMilliseconds(random, 1, 1, 3),
		regionLatency:    drawMilliseconds(random, 5, 20, 35),
	}
	c.hasRemoteVoter = c.rule == durability.CrossRegion || random.IntN(8) == 0
	return c
}

// listRules returns the rules that the voters can satisfy.
func (c config) listRules() []durability.Rule {
	if c.hasThreeRegions {
		return durability.Rules
	}
	if c.hasRemoteVoter {
		return baseRules
	}
	return []durability.Rule{durability.Majority, durability.CrossZone, durability.All}
}

// buildPlan spreads the voters over three zones, and puts relays under voters
// and readers under relays, in another region.
func (c config) buildPlan() shard.Plan {
	plan := shard.Plan{Rule: c.rule, PreferredPrimary: c.idPrefix + "voter1", FormatVersion: c.formatVersion}
	getID := func(role shard.Role, index int) string { return fmt.Sprintf("%s%s%d", c.idPrefix, role, index+1) }
	addReplica := func(role shard.Role, index int, parent string) {
		zone := 'd'
		if c.hasDistantZones {
			zone += rune(len(plan.Peers) % 3)
		}
		plan.Peers = append(plan.Peers, shard.Peer{ID: getID(role, index), Role: role, Zone: string(zone), Region: "distant", Parent: parent})
	}
	for index := range c.readerCount {
		if c.relayCount > 0 {
			addReplica(shard.RoleReader, index, getID(shard.RoleRelay, index%c.relayCount))
		} else {
			addReplica(shard.RoleReader, index, getID(shard.RoleVoter, index))
		}
	}
	for index := range c.relayCount {
		addReplica(shard.RoleRelay, index, getID(shard.RoleVoter, index+1))
	}
	for index := range c.voterCount {
		voter := shard.Peer{
			ID: getID(shard.RoleVoter, index), Role: shard.RoleVoter,
			Zone: string(rune('a' + index%3)), Region: homeRegion, Promotable: true,
		}
		if c.hasRemoteVoter && index == 2 {
			voter.Region = "remote"
		}
		if c.hasThreeRegions {
			voter.Region, voter.Zone, plan.PrimaryRegion = voterRegions[index%3], string(rune('a'+index/3)), homeRegion
		}
		plan.Peers = append(plan.Peers, voter)
	}
	return plan
}
