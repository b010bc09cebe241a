package health

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/control/adminapi"
)

// These are the thresholds of the alerts CascadeClockOffset and CascadeSteadyClockOffset.
const (
	maxClockOffset       = 10 * time.Second
	maxSteadyClockOffset = time.Hour
)

func listClockWarnings(shards []adminapi.ShardStatus, controllerID string) (warnings []string) {
	hosts, shardIDs := map[string]string{}, []string{}
	for _, shard := range shards {
		for _, node := range shard.Nodes {
			if offset := time.Duration(node.ClockOffsetMs) * time.Millisecond; offset.Abs() > maxClockOffset {
				hosts[node.Host] = fmt.Sprintf("%s (%v)", node.Host, offset.Round(time.Second))
			} else if node.ID == shard.Primary && (time.Duration(node.SteadyClockOffsetMs)*time.Millisecond).Abs() > maxSteadyClockOffset {
				shardIDs = append(shardIDs, strconv.Itoa(shard.ID))
			}
		}
	}
	if len(hosts) > 0 {
		warnings = append(warnings, fmt.Sprintf("the clock differs from that of %s on %s", controllerID, joinNames(slices.Sorted(maps.Values(hosts)))))
	}
	if len(shardIDs) > 0 {
		warnings = append(warnings, "the steady clock, by which payments expire, is over an hour off for shard "+joinNames(shardIDs))
	}
	return warnings
}
