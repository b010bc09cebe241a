package simulator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

// The tests in this file show bugs of docs/known-issues.md, and are expected to fail.

// runFailingScenario skips t if script violates check, and fails t otherwise.
func runFailingScenario(t *testing.T, check string, script func(*scenario), edits ...func(*config)) {
	t.Helper()
	err := runScenarioSeed(0, script, edits...)
	if violation, found := errors.AsType[*ViolationError](err); !found || violation.Check != check {
		t.Fatalf("error=%v, expected a violation of check=%s; if the bug is fixed, use runScenario", err, check)
	}
	t.Skipf("expected failure: %v", err)
}

// Each writer reaches only one voter, and reports to it while another one leads.
func TestPrimaryIsStableIfNoVoterIsReachableForAllWriters(t *testing.T) {
	t.Parallel()
	newScript := func(writerCount int) func(*scenario) {
		return func(s *scenario) {
			sendReports := func() {
				for end := s.now + 4*time.Second; s.now < end; s.runFor(250 * time.Millisecond) {
					for _, reachable := range s.others[:writerCount] {
						if primary := s.getPrimary(); primary != nil && primary != reachable {
							reachable.process.step(func() { reachable.process.replica.ReportUnreachable(primary.process.log.Last().Epoch, true) })
						}
					}
				}
			}
			sendReports()
			s.expectNoEvent(shard.EventEstablished, sendReports)
		}
	}
	runScenario(t, newScript(1), useOnlyVoters, useSteadyLoad)
	runFailingScenario(t, "scenario", newScript(2), useOnlyVoters, useSteadyLoad)
}

// refundedAndCreditedSeed is the seed of RunGroupLosses for the test below.
const refundedAndCreditedSeed = 245

func isRefundedAndCredited(err error) bool {
	violation, found := errors.AsType[*ViolationError](err)
	return found && violation.Check == "exactly-once" && strings.Contains(err.Error(), "debit_count=1 credit_count=1 refund_count=1")
}

// Both shards have a forced failover with a false --confirm-stopped. The new source refunds a group that
// the replaced destination has rejected, and the replaced source releases it to the new destination.
func TestGroupIsPaidOnceIfReplacedVotersOfBothShardsKeepRunning(t *testing.T) {
	_, err := addBubble(t, RunGroupLosses)(refundedAndCreditedSeed, nil)
	if !isRefundedAndCredited(err) {
		t.Fatalf("seed=%d has error=%v, expected a leg with a credit and a refund; if the bug is fixed, remove the seed's exception from TestGroupLossSeeds", refundedAndCreditedSeed, err)
	}
	t.Skipf("expected failure: %v", err)
}
