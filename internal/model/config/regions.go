package config

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// ChoosePrimaryRegion returns the primary region with which shard shardID is created: the setting, or else the
// region with most promotable voters, the first in the file among equals. Without the setting it is "" for voters in one region.
func (c *Cluster) ChoosePrimaryRegion(shardID int) string {
	regions := c.listPromotableRegions(shardID)
	if c.Settings.PrimaryRegion != "" || !slices.ContainsFunc(regions, func(region string) bool { return region != regions[0] }) {
		return c.Settings.PrimaryRegion
	}
	voterCounts := make(map[string]int)
	for _, region := range regions {
		voterCounts[region]++
	}
	return slices.MaxFunc(regions, func(a, b string) int { return voterCounts[a] - voterCounts[b] })
}

// listPromotableRegions returns the region of each voter of shardID that can become the primary.
func (c *Cluster) listPromotableRegions(shardID int) (regions []string) {
	for _, node := range c.Nodes {
		if node.Shard == shardID && node.Role == shard.RoleVoter && !node.NeverPrimary {
			regions = append(regions, node.Region)
		}
	}
	return regions
}

// CheckControllerRegions returns an error if shards with rule would survive the loss of a region, and the store would not.
func (c *Cluster) CheckControllerRegions(rule durability.Rule) error {
	if rule != durability.RegionMajority || len(c.ExternalStore) > 0 {
		return nil
	}
	counts := make(map[string]int)
	for _, controller := range c.Controllers {
		if counts[controller.Region]++; 2*counts[controller.Region] >= len(c.Controllers) {
			return fmt.Errorf("region=%s has half of the %d controllers or more, so its loss would stop the store; rule=%s needs them in three regions",
				controller.Region, len(c.Controllers), rule)
		}
	}
	return nil
}

// spansRegions reports whether shardID has nodes in more than one region.
func (c *Cluster) spansRegions(shardID int) bool {
	regions := make(map[string]bool)
	for _, node := range c.Nodes {
		if node.Shard == shardID {
			regions[node.Region] = true
		}
	}
	return len(regions) > 1
}
