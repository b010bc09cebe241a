package outbox_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// A primary with a larger budget stands for release 0.5.0, which has accepted groups of any size.
func TestHeirRestoresGroupThatExceedsAFrame(t *testing.T) {
	const child = shardCount
	c := newCluster(t)
	request := c.prepareCaptures("{0}"+strings.Repeat("x", 400), 40, 1)
	loseFork := c.saveUnsplitShard(0)
	c.expect(request, "*3 ok ...")
	c.split("{0}")
	c.publishSplits()
	loseFork()
	c.run(time.Second)
	loseRepair := c.saveShard(child)
	c.repairAll([]int{0, 1, 2, child})
	c.stepBudget = smallBudget
	loseRepair()

	id, store, maxWriteSize := channel.ID{Destination: 1}, c.shards[child].store, 0
	for _, lost := range c.listHeirLosses(id) {
		for _, batch := range c.readJournal(1, id, lost.After) {
			call, err := command.NewHeirRepairCall(*lost.Required, batch)
			if err != nil || store.ExecuteCall(call) != nil {
				t.Fatalf("repair the heir: error=%v", err)
			}
			maxWriteSize = max(maxWriteSize, store.Writes.Size())
		}
	}
	knownissuetest.ExpectFailure(t, maxWriteSize > 32*smallBudget, "the heir's repair has write_size=%d, and a frame %d bytes", maxWriteSize, 32*smallBudget)
}
