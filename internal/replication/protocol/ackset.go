package protocol

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

func (r *Replica) buildAckSetView() ackSetView {
	l := r.leadership
	view := ackSetView{
		now: r.now, blockedDuration: r.getBlockedDuration(), primary: r.getMember(),
		isViable: func(members []durability.Member) bool { return r.isViable(r.newConfiguration(r.options.ID, members)) },
		plannedMembers: slices.DeleteFunc(slices.Clone(r.membership.Current.AckSet), func(member durability.Member) bool {
			return !r.belongsInAckSet(member.ID)
		}),
		buildConfiguration: func(members []durability.Member) durability.Configuration {
			return r.newConfiguration(r.options.ID, members)
		},
	}
	for _, f := range l.followers {
		view.followers = append(view.followers, followerHealth{
			member:     f.Member,
			isPlanned:  r.belongsInAckSet(f.Member.ID),
			isMember:   slices.ContainsFunc(r.membership.Current.AckSet, f.AnswersFor),
			isCaughtUp: r.isCaughtUp(f) && r.hasTailFeed(f.Member),
			isAwaited:  f.synced < l.roundSample.last && r.log.Synced() >= l.roundSample.last,
			silence:    r.now - f.heardAt,
			stall:      r.now - f.syncedAt,
		})
	}
	return view
}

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

// newConfiguration applies the planned rule to members, keeping the first
// incarnation given for each ID.
func (r *Replica) newConfiguration(primary string, members []durability.Member) durability.Configuration {
	ackSet := slices.Clone(members)
	slices.SortStableFunc(ackSet, func(a, b durability.Member) int { return cmp.Compare(a.ID, b.ID) })
	ackSet = slices.CompactFunc(ackSet, func(a, b durability.Member) bool { return a.ID == b.ID })
	rule, _ := r.chooseRule()
	return durability.Configuration{Primary: primary, AckSet: ackSet, Rule: rule, IsPrimaryOptional: rule == durability.Majority}
}

// chooseRule returns the planned rule, unless the log's may come from a later plan (A2).
func (r *Replica) chooseRule() (durability.Rule, durability.PlanVersion) {
	planned, logged := durability.PlanVersion{StoreID: r.plan.StoreID, Revision: r.plan.LayoutRevision}, r.membership.RuleSource
	isCurrent := planned.Revision >= logged.Revision
	if planned.StoreID != logged.StoreID && logged.StoreID != "" {
		// The plan's store is the later one if the log's is the origin's, or if it has recorded this leader's own epoch.
		hasOwnEpoch := r.leadership != nil && r.record.PrimaryEpoch == r.leadership.epoch
		isCurrent = planned.StoreID == r.record.StoreID && (hasOwnEpoch || logged.StoreID == r.getOrigin().StoreID)
	}
	if !isCurrent {
		return r.membership.Current.Rule, logged
	}
	return cmp.Or(r.plan.Rule, r.record.Rule), planned
}

// changeMembership returns the membership with which this leader moves to next, a result of newConfiguration.
func (r *Replica) changeMembership(next durability.Configuration) durability.Membership {
	changed := r.membership.Change(r.state.PromisedEpoch, next)
	_, changed.RuleSource = r.chooseRule()
	return changed
}

// isViable reports whether configuration may be published (A1).
func (r *Replica) isViable(configuration durability.Configuration) bool {
	return len(configuration.AckSet) >= r.options.MinAckSetSize && configuration.IsSatisfiable()
}

// canLead reports whether the plan allows id to be promoted, and voters could
// then satisfy the rule (F3).
func (r *Replica) canLead(id string, voters []durability.Member) bool {
	peer, _ := r.findPeer(id)
	return peer.Role == shard.RoleVoter && peer.Promotable && !peer.Drained && r.isViable(r.newConfiguration(id, voters))
}

func containsIncarnation(members []durability.Member, expected durability.Member) bool {
	return slices.ContainsFunc(members, func(member durability.Member) bool { return isSameIncarnation(member, expected) })
}

func isSameIncarnation(a, b durability.Member) bool {
	return a.ID == b.ID && a.Incarnation == b.Incarnation
}
