package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/hashslot"
)

func TestRouteLeavesCandidateThatDoesNotWin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := NewShard(nil, 0, func() *hashslot.Map { return hashslot.NewEvenMap(1) })
		expectPrimary := func(step, expected string) {
			t.Helper()
			if actual := shard.GetPrimary(); actual != expected {
				t.Errorf("%s: primary=%s, expected %s", step, actual, expected)
			}
		}
		shard.PublishPrimary(2, "a")
		shard.PublishCandidate(1, "b")
		expectPrimary("after an outdated campaign", "a")
		shard.PublishCandidate(2, "b")
		expectPrimary("during a campaign", "b")
		time.Sleep(2 * candidateTimeout)
		expectPrimary("after its failure", "a")
		shard.PublishCandidate(2, "b")
		shard.PublishPrimary(3, "c")
		time.Sleep(2 * candidateTimeout)
		expectPrimary("after another voter has won", "c")
	})
}
