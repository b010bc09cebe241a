//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/test/faulttest"
)

// The tests in this file move replicas under parents that cannot serve them.

// MongoDB SERVER-27403: a replica rolled back toward a parent on an older branch.
func TestIncident10StaleParentCausesNoRewind(t *testing.T) {
	t.Run("lagging relay", func(t *testing.T) {
		r := faulttest.Start(t, faulttest.Options{IsSerial: true})
		r.MoveReaderUnderLaggingRelay()
		r.Finish()
		r.ExpectSnapshots()
	})
	t.Run("deposed primary", func(t *testing.T) {
		r := faulttest.Start(t, faulttest.Options{IsSerial: true})
		primary := r.WaitForPrimary()
		r.Require(r.Reparent(faulttest.Reader, primary.ID))
		// The reader can reach the old primary, which never learns that it is deposed.
		r.Require(r.Partition([]string{primary.ID}, append([]string{devcluster.TargetControllers}, primary.Followers...)))
		successor := r.WaitForSuccessor(primary)
		r.WaitUntil("the reader follows the successor", func() bool { return r.GetStatus(faulttest.Reader).AppliedGTID.Epoch >= successor.Epoch })
		before := r.GetStatus(faulttest.Reader).History
		// That leaves the old primary as the only parent to try.
		r.Require(r.Partition([]string{faulttest.Reader}, append([]string{faulttest.Relay, faulttest.OtherReader}, primary.Followers...)))
		r.HoldFaults(5 * time.Second)
		r.ExpectNoRewind(faulttest.Reader, before)
		r.Finish()
		r.ExpectSnapshots()
	})
}

// restartWithRetention restarts a node with its own log_retention.
func restartWithRetention(r *faulttest.Run, id, retention string) {
	path := filepath.Join(r.Directory, config.FileName)
	original, err := os.ReadFile(path)
	r.Require(err)
	r.Require(r.Kill(id))
	r.Require(os.WriteFile(path, regexp.MustCompile(`log_retention: .*`).ReplaceAll(original, []byte("log_retention: "+retention)), 0o600))
	r.Require(r.StartProcesses(id))
	r.GetStatus(id)
	r.Require(os.WriteFile(path, original, 0o600))
	r.Recover()
}

// orchestrator issue 643: a moved replica lost log that its new parent could not supply.
func TestIncident14NewParentHasPurgedLog(t *testing.T) {
	for name, isPurgedFirst := range map[string]bool{"before the request": true, "after the request": false} {
		t.Run(name, func(t *testing.T) {
			options := configureCluster(func(cluster *config.Cluster) { cluster.Settings.MemoryBudget = 16 * config.MiB })
			options.MemoSize, options.IsSerial = 4096, true
			r := faulttest.Start(t, options)
			restartWithRetention(r, faulttest.Relay, "4MiB")
			r.Require(r.Reparent(faulttest.Reader, r.WaitForPrimary().Followers[0]))
			r.Require(r.Partition([]string{faulttest.Reader}, []string{devcluster.TargetNodes}))
			before := r.GetStatus(faulttest.Reader).History
			waitForPurge := func() {
				r.WaitUntil("the relay has purged the reader's next frame", func() bool {
					return r.GetStatus(faulttest.Relay).LogBase > r.GetStatus(faulttest.Reader).History.Last().Sequence
				})
			}
			if isPurgedFirst {
				waitForPurge()
			}
			_, err := r.Admin.Submit(t.Context(), adminapi.Request{Kind: adminapi.KindReparent, Nodes: []string{faulttest.Reader}, To: faulttest.Relay})
			r.Require(err)
			waitForPurge()
			r.Recover()
			r.WaitUntil("the reader streams from the relay", func() bool { return r.GetStatus(faulttest.Reader).Parent == faulttest.Relay })
			r.ExpectNoRewind(faulttest.Reader, before)
			r.Finish()
			r.ExpectSnapshots()
		})
	}
}

func TestVoterBeyondRetentionIsRebuiltPromptly(t *testing.T) {
	const maxDelay = 2500 * time.Millisecond
	options := configureCluster(shortenLog)
	options.MemoSize = 8192
	r := faulttest.Start(t, options)
	primary := r.WaitForPrimary()
	voter := primary.Followers[0]
	r.Require(r.Kill(voter))
	last := r.GetStatus(primary.ID).History.Last().Sequence
	for _, id := range append(primary.Followers[1:], primary.ID) {
		r.WaitUntil(id+" has purged the voter's next frame", func() bool { return r.GetStatus(id).LogBase > last })
	}
	r.Require(r.Partition([]string{voter}, []string{r.GetNode(faulttest.Relay).Region}))
	r.Require(r.StartProcesses(voter))
	times := map[shard.EventKind]time.Time{}
	r.WaitUntil("the voter requests a snapshot", func() bool {
		for _, event := range slices.Backward(r.GetStatus(voter).Events) {
			times[event.Kind] = event.Time
		}
		return !times[shard.EventRebuild].IsZero()
	})
	if delay := times[shard.EventRebuild].Sub(times[shard.EventBooted]); delay > maxDelay {
		t.Errorf("the voter sought the frame for delay=%v; expected one timeout for all unreachable nodes, below %v", delay, maxDelay)
	}
	r.Finish()
}

// Patroni issue 3369: the primary waited for an acknowledger that did not stream from it.
func TestIncident19CascadedVoterBlocksNoWrite(t *testing.T) {
	r := faulttest.Start(t, faulttest.Options{Cluster: devcluster.Options{HasNoDelay: true}, IsSerial: true})
	r.RunInOneEpoch(func(primary faulttest.Primary) error {
		start := r.Elapsed()
		errs := shrinkAckSetDuringReparents(r, primary)
		for _, id := range primary.Followers {
			errs = append(errs, changeTree(r, adminapi.KindUndrain, id))
		}
		errs = append(errs, r.Reparent(primary.Followers[1], adminapi.ToAuto))
		r.Recover()
		if refused := r.SelectOperations(func(write checker.Operation) bool {
			return write.Start > start && write.Node == primary.ID && write.Kind == checker.KindTransfer && write.Outcome == checker.OutcomeRefused
		}); len(refused) > 0 {
			errs = append(errs, fmt.Errorf("the primary refused write_count=%d, first %s: %s", len(refused), &refused[0], refused[0].Error))
		}
		return errors.Join(errs...)
	})
	r.Finish()
}

// changeTree drains or undrains target, and checks P5 meanwhile.
func changeTree(r *faulttest.Run, kind adminapi.Kind, target string) (err error) {
	r.MarkReparent(func() { _, err = r.Execute(adminapi.Request{Kind: kind, Target: target}) })
	return err
}

// shrinkAckSetDuringReparents drains all followers but one, which it moves. It returns each step's error.
func shrinkAckSetDuringReparents(r *faulttest.Run, primary faulttest.Primary) (errs []error) {
	const moveCount = 200
	remaining, moved, drained := primary.Followers[0], primary.Followers[1], primary.Followers[2:]
	errs = append(errs, r.Reparent(faulttest.Relay, remaining), r.Kill(moved))
	r.Recover()
	errs = append(errs, r.Reparent(moved, faulttest.Relay))
	parents := []string{primary.ID, faulttest.Relay, remaining, moved}
	for index := range moveCount {
		if r.GetStatus(primary.ID).PrimaryEpoch != primary.Epoch {
			return append(errs, fmt.Errorf("epoch=%d has ended", primary.Epoch))
		}
		errs = append(errs, r.Reparent([]string{faulttest.Reader, faulttest.OtherReader}[index%2], parents[index/2%len(parents)]))
		if drainIndex := slices.Index([]int{moveCount / 3, 2 * moveCount / 3}, index); drainIndex >= 0 {
			errs = append(errs, changeTree(r, adminapi.KindDrain, drained[drainIndex]))
		}
	}
	errs = append(errs, changeTree(r, adminapi.KindDrain, moved), r.Reparent(faulttest.Reader, primary.ID), r.Reparent(remaining, faulttest.Reader))
	if changeTree(r, adminapi.KindDrain, remaining) == nil {
		errs = append(errs, fmt.Errorf("draining the last acknowledging voter=%s was not refused", remaining))
	}
	return errs
}
