package protocol

import (
	"cmp"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/ackset"
)

// belongsInAckSet reports whether the plan has node id acknowledge. Its parent does not matter (T1).
func (r *Replica) belongsInAckSet(id string) bool {
	peer, _ := r.findPeer(id)
	return peer.Role == shard.RoleVoter && !peer.Drained
}

// selectConfiguration returns this leader's configuration with the selected followers.
func (r *Replica) selectConfiguration(isSelected func(*follower) bool) durability.Configuration {
	members := []durability.Member{r.getMember()}
	for _, f := range r.leadership.followers {
		if isSelected(f) {
			members = append(members, f.Member)
		}
	}
	return r.newConfiguration(r.options.ID, members)
}

// newConfiguration applies the planned rule to members.
func (r *Replica) newConfiguration(primary string, members []durability.Member) durability.Configuration {
	return r.getRequirements().BuildConfiguration(primary, members)
}

func (r *Replica) getRequirements() ackset.Requirements {
	rule, _ := r.chooseRule()
	return ackset.Requirements{Rule: rule, MinSize: r.options.MinAckSetSize}
}

// chooseRule returns the planned rule, unless the log's may come from a later plan (A2).
func (r *Replica) chooseRule() (durability.Rule, durability.PlanVersion) {
	planned, logged := durability.PlanVersion{StoreID: r.store.plan.StoreID, Revision: r.store.plan.LayoutRevision}, r.membership.RuleSource
	isCurrent := planned.Revision >= logged.Revision
	if planned.StoreID != logged.StoreID && logged.StoreID != "" {
		// The plan's store is the later one if the log's is the origin's, or if it has recorded this leader's own epoch.
		hasOwnEpoch := r.leadership != nil && r.store.record.PrimaryEpoch == r.leadership.epoch
		isCurrent = planned.StoreID == r.store.record.StoreID && (hasOwnEpoch || logged.StoreID == r.getOrigin().StoreID)
	}
	if !isCurrent {
		return r.membership.Current.Rule, logged
	}
	return cmp.Or(r.store.plan.Rule, r.store.record.Rule), planned
}

// changeMembership returns the membership with which this leader moves to next, a result of newConfiguration.
func (r *Replica) changeMembership(next durability.Configuration) durability.Membership {
	changed := r.membership.Change(r.state.PromisedEpoch, next)
	_, changed.RuleSource = r.chooseRule()
	return changed
}

// isViable reports whether frames may commit under configuration (A1).
func (r *Replica) isViable(configuration durability.Configuration) bool {
	return r.getRequirements().IsViable(configuration)
}

// canLead reports whether the plan allows id to be promoted, and voters could
// then satisfy the rule (F3).
func (r *Replica) canLead(id string, voters []durability.Member) bool {
	peer, _ := r.findPeer(id)
	return peer.Role == shard.RoleVoter && peer.Promotable && !peer.Drained && r.isViable(r.newConfiguration(id, voters))
}
