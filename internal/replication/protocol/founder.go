package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// founder gives an origin to a shard that has no primary to do so (E13): a new
// one, one after a forced failover, or one whose members have all restarted.
type founder struct {
	*Replica
	introductions   []Introduction
	introduce, swap pacer
}

func (f *founder) handleIntroduction(introduction Introduction) {
	f.introductions = slices.DeleteFunc(f.introductions, func(old Introduction) bool { return old.Member.ID == introduction.Member.ID })
	f.introductions = append(f.introductions, introduction)
}

func (f *founder) advance() {
	if f.elector == nil && f.record.Origin != nil {
		f.adoptOrigin(*f.record.Origin) // The record arrived while the node was booting.
	}
	if f.elector != nil || f.savedState.FormatVersion < shard.FormatVersion2 || !f.isVoter() || f.hasFollowedPrimary {
		return
	}
	if f.introduce.isDue(f.now, resendInterval) {
		f.sendToVoters(Message{Introduction: &Introduction{Revision: f.record.Revision, Member: f.getMember()}})
	}
	if configuration, found := f.chooseConfiguration(); found && f.swap.isDue(f.now, StoreTimeout) {
		f.effects.SwapShard(f.record.HandOver(configuration))
	}
}

// chooseConfiguration returns the one whose members the first election needs.
func (f *founder) chooseConfiguration() (durability.Configuration, bool) {
	var introduced []durability.Member
	for _, introduction := range f.introductions {
		if introduction.Revision == f.record.Revision {
			introduced = append(introduced, introduction.Member)
		}
	}
	if f.record.PrimaryEpoch > 0 {
		// No primary can commit any more, and F3 gave any unpublished candidate every committed frame.
		configuration := f.authority.getMembership().Current
		isMissing := func(member durability.Member) bool { return !containsIncarnation(introduced, member) }
		return configuration, !slices.ContainsFunc(configuration.AckSet, isMissing)
	}
	configuration := f.newConfiguration(f.options.ID, introduced)
	isReady := f.isViable(configuration) && (len(introduced) == len(f.listVoters()) || f.now-f.boot.doneAt >= firstElectionWait)
	configuration.Primary = ""
	return configuration, isReady
}
