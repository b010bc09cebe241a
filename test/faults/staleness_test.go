//go:build faults

package faults

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file give a replica delayed shipments, which it must not treat as current.

// expectReadsRefused fails the test if a node serves a replica read within duration.
func expectReadsRefused(t *testing.T, r *faulttest.Run, id string, duration time.Duration) {
	connection := r.Connect(id)
	_, err := connection.Do("READONLY")
	r.Require(err)
	for start := time.Now(); time.Since(start) < duration; {
		if reply, err := connection.Do("GET", "marker"); err == nil {
			t.Fatalf("node=%s replied %q; expected a refusal", id, reply)
		}
	}
}

func TestPausedCandidateServesNoStaleRead(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{})
	candidate := runElectionUntil(r, shard.EventEstablished)
	r.HoldFaults(electionLinkDelay) // The candidate's first frame arrives, but it has yet to learn the outcome.
	r.Require(r.Pause(candidate.ID))
	r.WaitForSuccessor(candidate)
	r.SendToPrimary("SET", "marker", "new")
	r.HoldFaults(r.Config.Settings.MaxStaleness)
	r.Require(r.Partition([]string{candidate.ID}, []string{devcluster.TargetNodes}))
	r.Require(r.Resume(candidate.ID))
	expectReadsRefused(t, r, candidate.ID, 2*time.Second)
	r.Finish()
}

func TestRestartedReaderReportsItsLag(t *testing.T) {
	const downtime = 6 * time.Second
	r := faulttest.Start(t, faulttest.Options{MemoSize: 1000})
	r.Require(r.Kill(faulttest.Reader))
	r.HoldFaults(downtime)
	// Seconds pass between shipments, and the reader falls further behind.
	r.ImpairLink(devcluster.TargetNodes, []string{faulttest.Reader}, devcluster.Link{BytesPerSecond: 200_000})
	r.Require(r.StartProcesses(faulttest.Reader))
	r.WaitUntil("the reader catches up", func() bool { return r.GetStatus(faulttest.Reader).State == shard.StateCatchingUp })
	restarted := r.GetStatus(faulttest.Reader).History.Last()
	r.WaitUntil("the reader applies a shipment", func() bool { return r.GetStatus(faulttest.Reader).AppliedGTID.Sequence > restarted.Sequence })
	for start := time.Now(); time.Since(start) < 2*time.Second; r.HoldFaults(100 * time.Millisecond) {
		if lag := time.Duration(r.GetStatus(faulttest.Reader).LagMs) * time.Millisecond; lag < downtime || lag > 5*downtime {
			t.Fatalf("the reader reports lag=%v after downtime=%v", lag, downtime)
		}
	}
	r.Finish()
}

func TestCappedLinkMakesReaderStale(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{MemoSize: 1000})
	r.ImpairLink(devcluster.TargetNodes, []string{faulttest.Reader}, devcluster.Link{BytesPerSecond: 20_000})
	connection := r.Connect(faulttest.Reader)
	r.Require(connection.Send("READONLY"))
	// Finish checks the age of the reads that the reader served meanwhile.
	r.WaitUntil("the reader refuses reads", func() bool {
		_, err := connection.Do("GET", "marker")
		return err != nil && strings.HasPrefix(err.Error(), "STALE")
	})
	r.Finish()
}
