package simulator

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/cascade/internal/model/shard"
)

const defaultSeedCount = 300

var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed that TestSeeds runs")
	seedCount       = flag.Uint64("seed-count", defaultSeedCount, "number of seeds that TestSeeds runs")
	maxFailureCount = flag.Int("max-failures", 5, "number of failed seeds at which TestSeeds stops")
	isSafetyOnly    = flag.Bool("safety-only", false, "ignore violations of liveness, so that only a safety check can catch a mutant")
	isTraced        = flag.Bool("trace-steps", false, "print every step; use it with one seed or scenario")
)

func TestMain(m *testing.M) {
	// A run's live heap is tiny, so the default would collect every few milliseconds.
	debug.SetGCPercent(1000)
	debug.SetMemoryLimit(6 << 30) // Parallel tests add up to a heap that must not grow tenfold.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	if totals := runSeeds(t, Run); totals["seeds"] >= defaultSeedCount && !*isSafetyOnly {
		requireCoverage(t, totals)
	}
}

func TestOperationSeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RunOperations)
	if totals["seeds"] < defaultSeedCount || *isSafetyOnly {
		return
	}
	for _, name := range []string{
		"completed_add_node", "completed_remove_node", "completed_replace_node", "completed_set_role", "completed_force_failover", "completed_recover_store",
		"lossy_recovery", "lossless_recovery", "revoking_recovery", "unrevoked_recovery", "unblocking_failover", "reply_of_old_voters", "fenced_returning_node",
		"completed_move_region", "self_fenced_voter", "forged_report", "peer_view", "listed_lost_write",
	} {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func runSeeds(t *testing.T, run func(uint64, io.Writer) (Statistics, error)) Statistics {
	return runSeedRange(t, run, *seedCount)
}

func runSeedRange(t *testing.T, run func(uint64, io.Writer) (Statistics, error), count uint64) Statistics {
	var (
		startedCount atomic.Uint64
		group        sync.WaitGroup
		mutex        sync.Mutex
		totals       = Statistics{}
	)
	runSeed := func(seed uint64) (shouldContinue bool) {
		statistics, err := run(seed, getTrace())
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range statistics {
			totals[name] += count
		}
		totals["seeds"]++
		if violation, ok := errors.AsType[*ViolationError](err); ok && (!*isSafetyOnly || violation.IsSafety()) {
			totals["failed_seeds"]++
			t.Errorf("seed=%d: %v\nreplay: go test ./internal/testing/simulator -run %s -first-seed %[1]d -seed-count 1 -trace-steps", seed, err, t.Name())
		}
		return totals["failed_seeds"] < *maxFailureCount
	}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := startedCount.Add(1) - 1; index < count && runSeed(*firstSeed+index); {
				index = startedCount.Add(1) - 1
			}
		})
	}
	group.Wait()
	var report bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(&report, "\n%-28s %d", name, totals[name])
	}
	t.Log(report.String())
	return totals
}

// requireCoverage fails if the seeds passed without reaching the hard cases.
func requireCoverage(t *testing.T, totals Statistics) {
	names := []string{
		"confirmed_read", "uncertain_write", "damaged_log", "final_discard", "store_recovery", "store_rebuild", "reparenting_run", "resumed_with_dead_nodes",
		"tolerated_losses", "unblocking_failover", "chained_downstream", "fork_search_step", "origin", "refused_disk", string(shard.EventInherited),
		string(shard.EventSwitchover), string(shard.EventAckSetChanged), string(shard.EventErrant), string(shard.EventRebuild),
	}
	for _, f := range faults {
		names = append(names, "fault_"+f.name)
	}
	for _, name := range names {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
	// Most runs must end in a state in which P4 promises writes.
	blockedCount := totals["blocked_by_lost_disks"] + totals["blocked_by_lost_store"] + totals["blocked_by_errant_voters"] + totals["blocked_by_ambiguous_conflict"]
	if blockedCount > totals["seeds"]/10 {
		t.Errorf("blocked_count=%d of seed_count=%d, expected at most a tenth", blockedCount, totals["seeds"])
	}
	if count := totals["unmarked_rollback"]; count > totals["seeds"]/20 {
		t.Errorf("unmarked_rollback=%d of seed_count=%d, expected at most a twentieth", count, totals["seeds"])
	}
}

func TestSeedReplaysExactly(t *testing.T) { requireExactReplay(t, Run) }

func TestOperationSeedReplaysExactly(t *testing.T) { requireExactReplay(t, RunOperations) }

func requireExactReplay(t *testing.T, run func(uint64, io.Writer) (Statistics, error)) {
	requireExactReplays(t, run, 2**scenarioSeedCount)
}

func requireExactReplays(t *testing.T, run func(uint64, io.Writer) (Statistics, error), count uint64) {
	for seed := range count {
		var firstTrace, secondTrace bytes.Buffer
		first, _ := run(seed, &firstTrace)
		_, _ = run(seed, &secondTrace)
		untraced, _ := run(seed, nil)
		if firstTrace.Len() == 0 || !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
			t.Errorf("seed=%d gave traces of size=%d and size=%d, expected identical ones", seed, firstTrace.Len(), secondTrace.Len())
		}
		if !maps.Equal(first, untraced) {
			t.Errorf("seed=%d gave %v with a trace and %v without", seed, first, untraced)
		}
	}
}

func getTrace() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}
