package tree

import (
	"math/rand/v2"
	"testing"

	"example.com/cascade/internal/model/shard"
)

func TestRelayPrefersItsPlannedParentAsDonor(t *testing.T) {
	view := UpstreamView{Self: shard.Peer{ID: "relay", Role: shard.RoleRelay, Region: "east", Parent: "v3"}, Primary: "v1"}
	for _, id := range []string{"v1", "v2", "v3", "v4", "v5"} {
		view.Peers = append(view.Peers, shard.Peer{ID: id, Role: shard.RoleVoter, Region: "home"})
	}
	for seed := range uint64(20) {
		if donors := view.rankDonors(rand.New(rand.NewPCG(seed, 0))); donors[0] != "v3" || donors[len(donors)-1] != "v1" {
			t.Fatalf("donors=%v, expected v3 first and the primary last", donors)
		}
	}
}
