package node

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/serving/command"
)

func TestWritesOfLedgerClockLeaveShardIdle(t *testing.T) {
	const ledgerClockPrefix = 0x30
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		measureTimeout := func(write func()) (timeout time.Duration) {
			for range 10 {
				write()
				time.Sleep(command.LedgerClockInterval)
			}
			others[0].step(func(replica *protocol.Replica) { timeout = replica.GetStatus().ElectionTimeout })
			return timeout
		}
		payload := append(writeset.Write{Kind: writeset.PutElement, Key: []byte{ledgerClockPrefix}, Value: []byte{0, 0}}.Append(nil), 0)
		idle, busy := measureTimeout(func() {}), measureTimeout(func() { s.write(1) })
		withClock := measureTimeout(func() {
			progress := primary.getProgress()
			requireNoError(t, primary.Propose(progress.LeaderEpoch, progress.Last+1, 1, payload))
		})
		if withClock != idle || busy >= idle {
			t.Errorf("the election timeout is with_clock=%v, idle=%v and busy=%v, expected the idle one, which is longer", withClock, idle, busy)
		}
	})
}
