package protocol

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// configurationChange is a change of the ack set or the rule in progress (A1-A4).
type configurationChange struct {
	// record is the one to swap in.
	record    shard.Record
	startedAt time.Duration
	// isSwapSent is true once a swap may land at any time.
	isSwapSent bool
	swap       pacer
}

// planChange starts a change if the published configuration is not the best
// one that the followers allow (A1).
func (r *Replica) planChange() {
	l := r.leadership
	var members []durability.Member
	members, l.needsVoters = l.policy.selectMembers(r.buildAckSetView())
	preferred := r.newConfiguration(r.options.ID, members)
	if l.change != nil || r.attempt != nil || r.record.Epoch != l.epoch || preferred.Equal(l.configuration) || !r.isViable(preferred) {
		return
	}
	l.change = &configurationChange{record: r.record, startedAt: r.now}
	l.change.record.Configuration = preferred
}

func (r *Replica) buildAckSetView() ackSetView {
	l := r.leadership
	view := ackSetView{
		now: r.now, blockedDuration: r.getBlockedDuration(), primary: r.getMember(),
		isViable: func(members []durability.Member) bool { return r.isViable(r.newConfiguration(r.options.ID, members)) },
	}
	for _, peer := range r.plan.Peers {
		if peer.Role == shard.RoleVoter {
			view.voterCount++
		}
	}
	for _, f := range l.followers {
		view.followers = append(view.followers, followerHealth{
			member:     f.member,
			placement:  r.getPlacement(f.member.ID),
			isMember:   containsIncarnation(l.configuration.AckSet, f.member),
			isCaughtUp: r.isCaughtUp(f) && r.hasTailFeed(f.member),
			isAwaited:  f.synced < l.probe.last && r.log.Synced() >= l.probe.last,
			silence:    r.now - f.heardAt,
		})
	}
	return view
}

func (r *Replica) getPlacement(id string) placement {
	switch peer, _ := r.findPeer(id); {
	case peer.Role != shard.RoleVoter || peer.Drained:
		return placementExcluded
	case peer.Parent != "" && peer.Parent != r.options.ID:
		return placementMoved
	}
	return placementDirect
}

// advanceChange swaps the record once everything committed satisfies the new
// configuration too (A3).
func (r *Replica) advanceChange() {
	change := r.leadership.change
	if change == nil {
		return
	}
	if !change.isSwapSent && durability.FindWatermark(change.record.Configuration, r.getSynced) < r.commit {
		// A voter that moved away just as it was being added would stall commits (P5).
		isGone := func(member durability.Member) bool {
			return !containsIncarnation(r.leadership.configuration.AckSet, member) && !r.hasTailFeed(member)
		}
		if r.now-change.startedAt > r.options.FailureTimeout || slices.ContainsFunc(change.record.AckSet, isGone) {
			r.leadership.change = nil
		}
		return
	}
	if change.swap.isDue(r.now, StoreTimeout) {
		change.isSwapSent = true
		r.effects.SwapShard(change.record)
	}
}

// settleChange acts on a new record. Its revision is past the one that the
// swap compares, so the swap has landed or never will, and the record holds
// the one configuration that remains required (A4, S1).
func (r *Replica) settleChange() {
	if !r.isPrimary() {
		return
	}
	l := r.leadership
	l.change = nil
	if !l.configuration.Equal(r.record.Configuration) {
		l.configuration = r.record.Configuration
		r.report(shard.EventAckSetChanged, l.epoch, "ack_set=%v rule=%s", listIDs(l.configuration.AckSet), l.configuration.Rule)
		r.announce(func(string) bool { return true })
	}
}

// selectConfiguration returns this leader's configuration with the selected followers.
func (r *Replica) selectConfiguration(isSelected func(*follower) bool) durability.Configuration {
	members := []durability.Member{r.getMember()}
	for _, f := range r.leadership.followers {
		if isSelected(f) {
			members = append(members, f.member)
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
	return durability.Configuration{Primary: primary, AckSet: ackSet, Rule: cmp.Or(r.plan.Rule, r.record.Rule)}
}

// isViable reports whether configuration may be published (A1).
func (r *Replica) isViable(configuration durability.Configuration) bool {
	return len(configuration.AckSet) >= r.options.MinAckSetSize && configuration.IsSatisfiable()
}
