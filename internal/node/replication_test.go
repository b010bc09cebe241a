package node

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/model/gtid"
)

// paymentFrameSize is that of a millisecond of payments at the peak rate.
const paymentFrameSize = 10 << 10

func runShardTest(t *testing.T, test func(s *testShard, primary *testVoter, others []*testVoter)) {
	// The race detector of Go 1.26 aborts if two threads fire a bubble's timers at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
		s := startShard(t, disk, "/")
		time.Sleep(time.Second) // Every voter joins the ack set.
		primary, others := s.waitForPrimary()
		test(s, primary, others)
	})
}

// writeSteadily writes a frame each millisecond, and expects primary to commit it without any timer.
func (s *testShard) writeSteadily(primary *testVoter, frameCount, frameSize int) (last gtid.Sequence) {
	s.t.Helper()
	for range frameCount {
		time.Sleep(time.Millisecond)
		last = s.write(frameSize)
		synctest.Wait()
		if progress := primary.getProgress(); !progress.Accepting || progress.Commit < last {
			s.t.Fatalf("the primary has progress=%+v, expected commit=%d", progress, last)
		}
	}
	return last
}

func TestVotersApplyTheLastFrameOfABurstPromptly(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, _ []*testVoter) {
		for frameCount := 1; frameCount < 10; frameCount++ {
			last := s.writeSteadily(primary, frameCount, paymentFrameSize)
			committedAt := time.Now()
			if s.waitUntilApplied(last, s.voters...); time.Since(committedAt) > 10*time.Millisecond {
				s.t.Errorf("frame_count=%d was applied %v after its commit", frameCount, time.Since(committedAt))
			}
		}
	})
}

func TestVoterThatStopsReadingDelaysNobodyAndCatchesUp(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		const frameCount, frameSize = 200, 40 << 10 // More than the log keeps in memory.
		others[0].isDeaf.Store(true)
		last := s.writeSteadily(primary, frameCount, frameSize)
		if sentSize := primary.host.counters.BytesSent.Load(); sentSize > frameCount*frameSize+1<<20 {
			s.t.Errorf("sent_size=%d, expected little more than the other voter's %d", sentSize, frameCount*frameSize)
		}
		others[0].isDeaf.Store(false)
		s.waitUntilApplied(last, others[0])
	})
}

func TestSlowDiskSyncsManyFramesAtOnce(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		const syncDuration = 10 * time.Millisecond
		others[0].beforeSync.Store(new(func() error {
			time.Sleep(syncDuration)
			return nil
		}))
		last := s.writeSteadily(primary, 200, 100)
		if synced := others[0].log.Synced(); synced == last || synced+30 < last {
			s.t.Errorf("synced=%d with last=%d, expected a lag of up to three syncs", synced, last)
		}
		others[0].beforeSync.Store(nil)
		time.Sleep(syncDuration)
	})
}

func TestStallsOfEveryDiskKeepThePrimary(t *testing.T) {
	for _, stall := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond} {
		runShardTest(t, func(s *testShard, primary *testVoter, _ []*testVoter) {
			epoch := primary.getProgress().LeaderEpoch
			for range 3 {
				s.writeSteadily(primary, 100, 100)
				stalledUntil := time.Now().Add(stall)
				for _, v := range s.voters {
					v.beforeSync.Store(new(func() error {
						time.Sleep(time.Until(stalledUntil))
						return nil
					}))
				}
				for time.Now().Before(stalledUntil) {
					time.Sleep(time.Millisecond)
					s.write(100)
				}
				time.Sleep(50 * time.Millisecond)
				if progress := primary.getProgress(); progress.LeaderEpoch != epoch {
					s.t.Errorf("after stall=%v the primary of epoch=%d has progress=%+v", stall, epoch, progress)
					return
				}
			}
		})
	}
}

func TestFailedSyncStopsTheVoterBeforeItAcknowledges(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		var failureCount atomic.Int32
		for _, v := range others {
			v.beforeSync.Store(new(func() error {
				failureCount.Add(1)
				return syscall.EIO
			}))
		}
		sequence := s.write(100)
		time.Sleep(time.Second)
		for _, v := range others {
			if cause := context.Cause(v.ctx); !errors.Is(cause, syscall.EIO) {
				s.t.Errorf("node=%s stopped with cause=%v, expected %v", v.host.NodeID, cause, syscall.EIO)
			}
		}
		if commit := primary.getCommit(); commit >= sequence || int(failureCount.Load()) != len(others) {
			s.t.Errorf("commit=%d for sequence=%d after failure_count=%d, expected no commit and no second sync", commit, sequence, failureCount.Load())
		}
	})
}

func TestVoterReconnectsAfterItsConnectionsClose(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		for range 5 {
			for connection := range others[0].dialed.Range {
				requireNoError(s.t, connection.(net.Conn).Close())
			}
			s.waitUntilApplied(s.writeSteadily(primary, 20, paymentFrameSize), others[0])
		}
	})
}

// The bubble fails the test if a goroutine of a closed runtime remains.
func TestCommittedFramesSurviveThePrimarysShutdown(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		others[0].isDeaf.Store(true)
		s.writeSteadily(primary, 15, 100<<10)
		committed := primary.log.Last()
		requireNoError(s.t, primary.shutDown())
		others[0].isDeaf.Store(false)
		s.waitUntilApplied(s.write(100), others...)
		for _, v := range others {
			if isKept, err := v.log.Contains(committed); !isKept {
				s.t.Errorf("node=%s lacks the committed position=%s: %v", v.host.NodeID, committed, err)
			}
		}
	})
}

// BenchmarkCommit times one frame from its proposal, through two voters' streams, logs
// and acknowledgements, to its commit. The disk is real. The network is in memory, without TLS.
func BenchmarkCommit(b *testing.B) {
	s := startShard(b, vfs.Default, b.TempDir())
	primary, _ := s.waitForPrimary()
	b.ReportAllocs()
	for b.Loop() {
		for sequence := s.write(paymentFrameSize); primary.getCommit() < sequence; {
			runtime.Gosched()
		}
	}
}
