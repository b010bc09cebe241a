//go:build faults

package faults

import (
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/test/faulttest"
)

// Writes resume soon after the rule can be met again, although other nodes stay silent.
func TestOutageEndsPromptly(t *testing.T) {
	t.Run("two of three zones return from a power loss", func(t *testing.T) {
		const maxDelay = 4 * time.Second // It includes an election in the store.
		r := faulttest.Start(t, timedOptions)
		r.Require(r.PowerLoss("home"))
		r.ExpectMaxWriteGap(maxDelay, func() { r.Require(r.StartProcesses("home-b", "home-c")) })
		r.Finish()
	})
	t.Run("the only voter in a second zone needs a snapshot", func(t *testing.T) {
		const voter, maxDelay = "s0-voter5", 2 * time.Second // It includes a search of 1 s (T6).
		options := timedOptions
		options.Cluster.Configure, options.MemoSize = shortenLog, 8192
		r := faulttest.Start(t, options)
		r.Require(r.Kill(voter, "s0-voter3"))
		last := r.GetStatus(r.WaitForPrimary().ID).History.Last().Sequence
		_, err := r.WaitForShard(r.NewContext(faulttest.RecoveryTimeout), 0, func(status adminapi.ShardStatus) bool { return len(status.AckSet) == 3 })
		r.Require(err)
		for _, id := range []string{"s0-voter1", "s0-voter2"} {
			r.WaitUntil(id+" has purged the voter's next frame", func() bool { return r.GetStatus(id).LogBase > last })
		}
		r.Require(r.PowerLoss("s0-voter4"))
		r.Isolate(r.GetNode(faulttest.Relay).Region)
		r.ExpectOutage(time.Second)
		r.ExpectMaxWriteGap(maxDelay, func() { r.Require(r.StartProcesses(voter)) })
		// A third incarnation would have to wait for the isolated mark stores (D10).
		if startCount := r.GetStatus(voter).Durable.BootCounter; startCount != 2 {
			t.Errorf("voter=%s has boot_counter=%d; expected the snapshot to keep its second incarnation", voter, startCount)
		}
		if snapshotCount := r.GetStatus(voter).Counters.Snapshots; snapshotCount != 1 {
			t.Errorf("voter=%s has snapshot_count=%d, expected 1", voter, snapshotCount)
		}
		r.Finish()
	})
}
