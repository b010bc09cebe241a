package election

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// ChooseOrigin returns the origin's configuration for a shard that has a history,
// and whether the introduced voters would win the first election by it (S7).
// That election revokes the record's primary and finds all that it committed (F4).
func ChooseOrigin(record shard.Record, introduced []durability.Member) (configuration durability.Configuration, isReady bool) {
	membership := record.GetMembership()
	return membership.Current, membership.IsWonBy(func(member durability.Member) bool {
		return slices.ContainsFunc(introduced, Voter{Member: member}.AnswersFor)
	})
}
