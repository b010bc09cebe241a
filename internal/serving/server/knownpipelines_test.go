package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

// Each pipeline exceeds the socket's buffer, so its rest passes for input that the client has sent without waiting.
func TestClientsThatWaitForLongPipelinesAreNotRefused(t *testing.T) {
	const duration = 8 * time.Second
	countRefusals := func(pipelineLength int) (refusedCount int) {
		runServer(t, withUsers(config.Account{Name: "heavy"}, config.Account{Name: "light"}), func(f *fixture) {
			light, heavy := f.connectAs("light"), f.connectSenders("heavy", 4, 0)
			light.sendAndExpect([]string{"MSET {a}from 1000000000 {a}to 0"}, "OK")
			defer f.pauseReplication()()
			memo := strings.Repeat("m", 1000)
			var paidCount int
			for tick := 0; time.Duration(tick)*slowLogTick < duration && refusedCount == 0; tick++ {
				for index, s := range heavy {
					if len(s.sentTicks) == 0 {
						s.sentTicks = make([]int, pipelineLength)
						s.requests <- encodeRequests(formatEach(pipelineLength, fmt.Sprintf("TRANSFER {a}%d.%d.%%d {a}from {a}to 1 MEMO %s", index, tick, memo))...)
					}
				}
				light.send(fmt.Sprintf("TRANSFER {a}light%d {a}from {a}to 1", tick)).takeReplies()
				time.Sleep(slowLogTick)
				f.Update(func(progress *shard.Progress) { progress.Commit = min(progress.Last, progress.Commit+slowLogCapacity) })
				for _, s := range heavy {
					s.countReplies(tick, true)
				}
				paidCount, refusedCount = sumCounts(heavy)
			}
			if paidCount == 0 && refusedCount == 0 {
				t.Errorf("no payment of pipeline_length=%d was answered", pipelineLength)
			}
		})
		return refusedCount
	}
	if refusedCount := countRefusals(100); refusedCount > 0 {
		t.Fatalf("short pipelines have refused_count=%d", refusedCount)
	}
	refusedCount := countRefusals(4000)
	knownissuetest.ExpectFailure(t, refusedCount > 0, "refused_count=%d, although each client waited for its pipeline's replies", refusedCount)
}
