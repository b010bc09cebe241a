package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/election"
)

// bootstrapper collects the voters that can give an origin to a shard without one
// (S7): a new shard, one after a forced failover, or a stopped one of format version 1.
type bootstrapper struct {
	introductions   []Introduction
	introduce, swap pacer
}

func (b *bootstrapper) record(introduction Introduction) {
	b.introductions = slices.DeleteFunc(b.introductions, func(old Introduction) bool { return old.Member.ID == introduction.Member.ID })
	b.introductions = append(b.introductions, introduction)
}

// listMembers returns the voters that have seen the record of revision.
func (b *bootstrapper) listMembers(revision int64) (members []durability.Member) {
	for _, introduction := range b.introductions {
		if introduction.Revision == revision {
			members = append(members, introduction.Member)
		}
	}
	return members
}

func (r *Replica) advanceBootstrap() {
	if !r.incarnation.IsBooted() || r.state.Errant || r.getOrigin() != nil || !r.isVoter() || r.awaitsAddress() {
		return
	}
	if r.store.bootstrapper.introduce.tryAcquire(r.clock.now, resendInterval) {
		r.sendToVoters(Message{Introduction: &Introduction{Revision: r.store.record.Revision, Member: r.getMember()}})
	}
	if configuration, isReady := r.chooseOrigin(); isReady && r.store.bootstrapper.swap.tryAcquire(r.clock.now, StoreTimeout) {
		r.effects.SwapShard(r.store.record.SetOrigin(configuration))
	}
}

// chooseOrigin returns the configuration by which the first election is won.
func (r *Replica) chooseOrigin() (configuration durability.Configuration, isReady bool) {
	introduced := r.store.bootstrapper.listMembers(r.store.record.Revision)
	if r.store.record.PrimaryEpoch > 0 {
		return election.ChooseOrigin(r.store.record, introduced)
	}
	configuration = r.newConfiguration(r.options.ID, introduced)
	// Voters that hold an earlier history never introduce themselves to a new record (S4).
	isMajority := 2*len(introduced) > len(r.listVoters())
	// A child shard elects only hours later, and must then tolerate as many failures as any other.
	hasWaited := r.clock.now-r.incarnation.GetBootTime() >= firstElectionWait && r.store.record.SplitID == ""
	isReady = isMajority && r.isViable(configuration) && (len(introduced) == len(r.listVoters()) || hasWaited)
	configuration.Primary = ""
	return configuration, isReady
}
