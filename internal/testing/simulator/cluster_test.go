package simulator

import (
	"flag"
	"io"
	"testing"
	"testing/synctest"
)

// minCoverageSeedCount must not exceed the lowest count with which the simulator stage of .ci/run runs a cluster test.
const minCoverageSeedCount = 100

// addBubble returns run, with each seed in a bubble of its own.
func addBubble(t *testing.T, run func(uint64, io.Writer) (Statistics, error)) func(uint64, io.Writer) (Statistics, error) {
	return func(seed uint64, trace io.Writer) (statistics Statistics, err error) {
		synctest.Test(t, func(*testing.T) { statistics, err = run(seed, trace) })
		return statistics, err
	}
}

// runClusterSeeds runs a tenth of the default number of seeds, since a cluster costs ten times as much as a shard.
// With enough seeds, some must reach each of expectedNames, and most must reach the last check.
func runClusterSeeds(t *testing.T, run func(uint64, io.Writer) (Statistics, error), expectedNames ...string) {
	count := *seedCount / 10
	flag.Visit(func(set *flag.Flag) {
		if set.Name == "seed-count" {
			count = *seedCount
		}
	})
	totals := runSeedRange(t, addBubble(t, run), count)
	if totals["seeds"] < minCoverageSeedCount || *isSafetyOnly {
		return
	}
	for _, name := range expectedNames {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
	if count := totals["blocked_cluster"] + totals["unmarked_rollback"] + totals["expired_journal"]; count > totals["seeds"]/5 {
		t.Errorf("count=%d of seed_count=%d were blocked or ended early, expected at most a fifth", count, totals["seeds"])
	}
}

func TestClusterSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunCluster, "credited_leg_within_shard", "credited_leg_between_shards", "refunded_leg", "checked_cut", "lossy_recovery",
		"reply_ok", "reply_duplicate", "reply_pending", "reply_insufficient", "reply_noaccount", "reply_overflow", "reply_execabort", "reply_expired")
}

func TestLossSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunLosses, "repaired_lost_debit", "repaired_lost_credit", "reply_of_old_voters")
}

func TestGroupLossSeeds(t *testing.T) {
	runClusterSeeds(t, RunGroupLosses, "repaired_lost_debit", "repaired_lost_credit", "refunded_leg")
}

func TestRetentionLossSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunRetentionLosses, "repaired_lost_debit", "repaired_lost_credit", "expiry_by_agreement", "reply_expired")
}

func TestClusterSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	requireExactReplays(t, addBubble(t, RunCluster), (*scenarioSeedCount+2)/3)
}

func TestSplitPaymentSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunSplitPayments, "leg_across_fork_of_payer", "leg_across_fork_of_payee", "started_split_of_child", "refunded_leg", "checked_cut",
		"repaired_lost_debit", "repaired_lost_credit", "cleaned_key")
}

func TestImposedForkSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunImposedForks, "imposed_fork", "repair_by_heirs", "second_failover_of_child", "joint_recovery", "refused_unshared_ends", "unshared_payment")
}

func TestAccountSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunAccounts, "placed_hold", "captured_hold", "released_hold", "expired_hold", "checked_insufficient", "statement_line", "past_balance",
		"reply_currency", "reply_frozen", "reply_holdended", "reply_exceedshold", "refunded_leg", "repaired_lost_debit", "leg_across_fork_of_payer")
}

// The only remote voter acknowledges, on a damaged log, frames that the incarnation in the ack set has never had.
func TestDamagedSuccessorHoldsWhatItAcknowledges(t *testing.T) {
	t.Parallel()
	if _, err := addBubble(t, RunCluster)(3100000338, getTrace()); err != nil {
		t.Error(err)
	}
}
