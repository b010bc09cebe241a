//go:build faults

package clients

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/test/faulttest"
)

// findListedPrimary returns the address that a node's CLUSTER SLOTS gives for shard 0, or "".
func findListedPrimary(t *testing.T, r *faulttest.Run, id string) string {
	node := redis.NewClient(&redis.Options{Addr: r.GetNode(id).Client.Address, MaxRetries: -1})
	defer node.Close()
	slots, err := node.ClusterSlots(t.Context()).Result() //nolint:staticcheck // Most libraries still use it.
	if redis.HasErrorPrefix(err, "CLUSTERDOWN") {
		return ""
	}
	if r.Require(err); slots[0].Start != 0 {
		return ""
	}
	return slots[0].Nodes[0].Addr
}

func TestTopologyFollowsFailoverWithoutStore(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{ShardCount: 2}})
	r.Require(r.Kill(devcluster.TargetControllers))
	primary := r.WaitForPrimary()
	r.Isolate(primary.ID)
	r.WaitForSuccessor(primary)
	r.WaitUntil("the isolated primary stops naming itself", func() bool { return findListedPrimary(t, r, primary.ID) == "" })
	for _, id := range []string{"s1-voter2", "s1-reader1", faulttest.Reader} {
		r.WaitUntil(id+" names the successor", func() bool {
			return findListedPrimary(t, r, id) == r.GetNode(r.WaitForPrimary().ID).Client.Address
		})
	}
	r.Finish()
}

func TestTopologyReturnsWithTheFirstWriteAfterAnOutage(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	for range 3 {
		primary := r.WaitForPrimary()
		r.MarkOutage(func() {
			for _, id := range primary.Followers {
				r.Isolate(id)
			}
			for _, id := range append(primary.Followers, primary.ID) {
				r.WaitUntil(id+" names no primary", func() bool { return findListedPrimary(t, r, id) == "" })
			}
			r.Require(r.Heal())
		})
		if id := r.WaitForPrimary().ID; findListedPrimary(t, r, id) == "" {
			t.Errorf("node=%s acknowledged a write, and then named no primary", id)
		}
		r.Recover()
	}
	r.Finish()
}
