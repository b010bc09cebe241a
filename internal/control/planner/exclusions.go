package planner

import (
	"slices"

	"example.com/cascade/internal/model/topology"
)

// restoreExclusions adds to layout the unfenced nodes, removals, revoked certificates and region settings that node
// sourceID has read in a store that is now lost or outdated.
func (s Shard) restoreExclusions(layout *topology.Layout, sourceID string) {
	if s.IsStoreCurrent() {
		return
	}
	source, unconfirmedIDs := s.Health[sourceID].Status, s.listUnconfirmedMembers()
	if layout.MaxRegionLag = source.PlannedRegionLag; source.PrimaryRegion != "" && source.PrimaryRegion != layout.GetPrimaryRegion() {
		layout.PrimaryRegion = source.PrimaryRegion
	}
	for _, node := range source.Unfenced {
		layout.MarkUnfenced(node)
	}
	for id, issueTime := range source.MinIssueTimes {
		layout.MinIssueTimes[id] = max(layout.MinIssueTimes[id], issueTime)
		if layout.AdmittedKeys[id] = source.AdmittedKeys[id]; len(layout.AdmittedKeys[id]) == 0 || layout.MinIssueTimes[id] == topology.AllRevoked {
			delete(layout.AdmittedKeys, id)
		}
		if issueTime == topology.AllRevoked && id != sourceID && slices.Contains(unconfirmedIDs, id) {
			delete(layout.Nodes, id)
		}
	}
}
