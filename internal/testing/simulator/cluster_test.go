package simulator

import (
	"flag"
	"io"
	"testing"
	"testing/synctest"
)

// bindCluster returns RunCluster in a bubble of its own.
func bindCluster(t *testing.T) func(uint64, io.Writer) (Statistics, error) {
	return func(seed uint64, trace io.Writer) (statistics Statistics, err error) {
		synctest.Test(t, func(*testing.T) { statistics, err = RunCluster(seed, trace) })
		return statistics, err
	}
}

func TestClusterSeeds(t *testing.T) {
	// A cluster costs as much as ten shards, since each waits for the slowest.
	count := *seedCount / 10
	flag.Visit(func(set *flag.Flag) {
		if set.Name == "seed-count" {
			count = *seedCount
		}
	})
	totals := runSeedRange(t, bindCluster(t), count)
	if totals["seeds"] < defaultSeedCount || *isSafetyOnly {
		return
	}
	for _, name := range []string{
		"credited_leg_within_shard", "reply_ok", "reply_duplicate", "reply_insufficient", "reply_noaccount", "reply_overflow", "reply_execabort", "reply_expired",
		"reply_failure", "lossy_recovery",
	} {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
	if count := totals["blocked_cluster"] + totals["unmarked_rollback"]; count > totals["seeds"]/5 {
		t.Errorf("count=%d of seed_count=%d were blocked or ended early, expected at most a fifth", count, totals["seeds"])
	}
}

func TestClusterSeedReplaysExactly(t *testing.T) {
	requireExactReplays(t, bindCluster(t), (*scenarioSeedCount+2)/3)
}
