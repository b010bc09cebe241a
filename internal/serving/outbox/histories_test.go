package outbox_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

// Shard 0 returns to random earlier histories, each of which has made some of the same payments and delivered a part of them.
func TestRepairPaysOnceAcrossRandomHistories(t *testing.T) {
	names := slices.Sorted(maps.Keys(releasedLegRequests))
	filters := []func(channel.Delivery) bool{
		nil, dropTo(1), dropTo(2), hasPromisedCredit,
		func(channel.Delivery) bool { return true },
		func(delivery channel.Delivery) bool { return delivery.Destination == 1 && hasPromisedCredit(delivery) },
		func(delivery channel.Delivery) bool { return delivery.Destination == 2 && hasPromisedCredit(delivery) },
	}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			histories := []func(){c.saveShard(0)}
			for range 4 {
				filterIndex := random.IntN(len(filters))
				c.isLost = filters[filterIndex]
				for range 1 + random.IntN(2) {
					name := names[random.IntN(len(names))]
					t.Logf("filter_index=%d request=%s reply=%q", filterIndex, name, c.send(releasedLegRequests[name]))
				}
				histories = append(histories, c.saveShard(0))
				historyIndex, order := random.IntN(len(histories)), [][]int{{0, 1, 2}, {0, 2, 1}}[random.IntN(2)]
				t.Logf("history_index=%d order=%v", historyIndex, order)
				histories[historyIndex]()
				c.isLost = nil
				c.run(time.Second) // A restore displaces entries only once a receipt has stopped their channel.
				c.repairAll(order)
				c.expectNothingInTransit()
			}
			for _, request := range []string{releasedLegRequests["1"], releasedLegRequests["2"], "TRANSFER {0}fee {0}a {0b}a 4"} {
				c.send(request)
			}
			c.expectBalances(93, 104, 101, 102)
		})
	}
}
