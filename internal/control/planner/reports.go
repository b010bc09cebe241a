package planner

import (
	"example.com/cascade/internal/model/shard"
)

// findNewestReport returns the status that best knows the voters' latest decision:
// that of the highest epoch, from its primary if that answers.
func (s Shard) findNewestReport() (newest shard.Status, found bool) {
	for _, node := range s.Layout.ListNodes() {
		health := s.Health[node.ID]
		report := health.Status.Status
		isDecided := report.Primary != "" && report.Primary == report.Membership.Current.Primary && report.PrimaryEpoch == report.Membership.Epoch
		if !isDecided || report.PrimaryEpoch < s.Record.PrimaryEpoch || s.Exists() && report.Durable.StoreID != s.Record.StoreID {
			continue
		}
		if report.PrimaryEpoch > newest.PrimaryEpoch || report.PrimaryEpoch == newest.PrimaryEpoch && health.Reachable && node.ID == report.Primary {
			newest, found = report, true
		}
	}
	return newest, found
}

// ApplyReports returns the shard with the primary and the ack set that its voters
// report. The store learns those only afterwards, and only while it has a quorum.
func (s Shard) ApplyReports() Shard {
	if report, found := s.findNewestReport(); found && s.CheckRecord() == nil {
		s.Record.Configuration, s.Record.PrimaryEpoch = report.Membership.Current, report.PrimaryEpoch
		s.Record.Epoch = max(s.Record.Epoch, report.PrimaryEpoch)
	}
	return s
}

// InferFromReports returns a shard of the cluster file with the record, the roles
// and the tree that its nodes report. It serves the status of a controller that has
// never read the store, and must not be stored. It fails if no voter names a primary.
func (s Shard) InferFromReports() (_ Shard, found bool) {
	report, found := s.findNewestReport()
	if !found {
		return s, false
	}
	s.Record, s.Layout = shard.Record{Revision: 1, StoreID: report.Durable.StoreID}, s.Layout.Clone()
	s.Layout.Rule = report.Membership.Current.Rule
	for id, node := range s.Layout.Nodes {
		if status := s.Health[id].Status; status.Parent != "" {
			node.Role = status.Role
			s.Layout.Nodes[id], s.Layout.Parents[id] = node, status.Parent
		}
	}
	return s.ApplyReports(), true
}
