package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// maxExampleCount is the number of violations that a Report keeps for each promise.
const maxExampleCount = 10

// Promise names a promise of docs/guarantees.md.
type Promise string

// The promises.
const (
	PromiseDurability   Promise = "P1"
	PromiseOnePrimary   Promise = "P2"
	PromisePrefix       Promise = "P3"
	PromiseAvailability Promise = "P4"
	PromiseReparent     Promise = "P5"
	// PromiseLinearizability covers every reply of a primary (C5).
	PromiseLinearizability Promise = "linearizability"
	// PromiseRefusal says that a refused write was not executed.
	PromiseRefusal Promise = "refusal"
	// PromiseLedger says that a payment executes at most once, and exactly as sent.
	PromiseLedger Promise = "ledger"
	// PromiseIdempotence says that a write with a request id executes at most once, and keeps its reply.
	PromiseIdempotence Promise = "idempotence"
	// PromiseTransaction says that a transaction is atomic, and aborts exactly if its condition is false, or a watched key changed.
	PromiseTransaction Promise = "transaction"
	// PromiseFeed says that the change feed has exactly the committed transactions, in order.
	PromiseFeed Promise = "feed"
	// PromiseOnce says that no gateway or forwarding node repeats or loses a write that is not idempotent.
	PromiseOnce Promise = "once"
	// PromiseOrder says that a connection's writes execute in order, whatever their replies, and that a gateway's later writes follow its UNCERTAIN ones.
	PromiseOrder Promise = "order"
	// PromiseGateway says that a gateway returns errors only in an outage, and drops the requests of a client that has disconnected.
	PromiseGateway Promise = "gateway"
	// PromiseConservation says that the debit of a payment between shards is credited or refunded exactly once, as its replies say, without the client.
	PromiseConservation Promise = "conservation"
	// PromiseExpiry says that no payment expires early, and that expiry is final.
	PromiseExpiry Promise = "expiry"
)

// Limits holds the bounds on time that Check enforces. Zero turns one off.
type Limits struct {
	// MaxWriteGap is the longest time without an acknowledged write, outside outages (P4).
	MaxWriteGap time.Duration
	// MaxReparentGap is the same during a re-parent (P5).
	MaxReparentGap time.Duration
	// MaxStaleness is the longest time for which a replica read may lack a committed write.
	MaxStaleness time.Duration
	// MinGatewayOutage is the shortest write gap in which a gateway may return errors.
	MinGatewayOutage time.Duration
}

// DefaultLimits suit a cluster with default settings. MaxStaleness allows for
// clocks that differ by 2 s.
var DefaultLimits = Limits{MaxWriteGap: 30 * time.Second, MaxReparentGap: 100 * time.Millisecond, MaxStaleness: 12 * time.Second, MinGatewayOutage: time.Second}

// Violation is one observation that contradicts a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Report is the result of Check.
type Report struct {
	Shard int `json:"shard"`
	// Violations holds the first few violations of each promise.
	Violations      []Violation     `json:"violations"`
	ViolationCounts map[Promise]int `json:"violation_counts"`
	// Counts holds the number of operations by kind and outcome.
	Counts map[Kind]map[Outcome]int `json:"counts"`
	// RouteCounts holds the same by route and outcome.
	RouteCounts map[Route]map[Outcome]int `json:"route_counts"`
	// CrossShardCounts holds the attempts of payments between shards by outcome.
	CrossShardCounts map[Outcome]int `json:"cross_shard_counts,omitempty"`
	// ExpiredCount counts the attempts of payments that got EXPIRED.
	ExpiredCount int `json:"expired_attempts"`
	// Primaries holds the node that acknowledged writes in each epoch.
	Primaries map[gtid.Epoch]string `json:"primaries"`
	// CommittedCount counts the payments in the history. The other two count the
	// payments that no reply settled, by whether the history has them.
	CommittedCount        int `json:"committed_payments"`
	UnknownCommittedCount int `json:"unknown_committed_payments"`
	UnknownDiscardedCount int `json:"unknown_discarded_payments"`
	// FeedChangeCount counts the transactions that all consumers of the change feed received.
	FeedChangeCount int `json:"feed_changes"`
	// LongestGaps holds the longest times without an acknowledged write, longest first.
	LongestGaps        []Interval    `json:"longest_gaps"`
	LongestReparentGap time.Duration `json:"longest_reparent_gap_ns"`
	UnverifiedNodes    []string      `json:"unverified_nodes,omitempty"`
}

// Check tests record against every promise.
func Check(record *Record, limits Limits) *Report {
	c := &checker{record: record, limits: limits, Report: &Report{
		Shard:           record.Shard,
		ViolationCounts: map[Promise]int{},
		Counts:          map[Kind]map[Outcome]int{},
		RouteCounts:     map[Route]map[Outcome]int{},
		Primaries:       map[gtid.Epoch]string{},
		UnverifiedNodes: record.UnverifiedNodes,
	}}
	for index := range record.Operations {
		c.operations = append(c.operations, &record.Operations[index])
	}
	slices.SortStableFunc(c.operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	c.countOutcomes()
	c.expiryTimes = record.listExpiryTimes()
	c.replayPayments()
	c.checkPaymentReplies()
	c.checkCounters()
	c.checkEpochs()
	c.checkOrder()
	c.checkRegisters()
	c.checkFeeds()
	c.checkTokenShards()
	c.checkGaps()
	c.checkPlainWrites()
	c.checkPipelineOrder()
	c.checkUncertainPayments()
	c.checkAbandonedPayments()
	c.checkGatewayErrors()
	c.checkExpiry()
	c.checkCrossShard()
	return c.Report
}

type checker struct {
	*Report
	record *Record
	limits Limits
	// operations is sorted by Start.
	operations []*Operation
	// prefixes maps balances to the sequences after which the accounts had them, in order.
	prefixes map[Balances][]sequenceRange
	// executions holds, for each payment, the earliest attempt that may have executed it.
	executions []*Operation
	// attemptCounts holds, for each payment, the number of such attempts.
	attemptCounts []int
	// expiryTimes holds the time from which each payment may expire.
	expiryTimes []time.Duration
	// increments holds one answered attempt of each increment, sorted by GTID.
	increments []*Operation
	// firstIncrementAttempts maps the earliest attempt that may have executed an increment to its entry in increments.
	firstIncrementAttempts map[*Operation]*Operation
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	if c.ViolationCounts[promise]++; c.ViolationCounts[promise] <= maxExampleCount {
		c.Violations = append(c.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) countOutcomes() {
	for _, operation := range c.operations {
		addOutcome(c.Counts, operation.Kind, operation.Outcome)
		addOutcome(c.RouteCounts, operation.Route, operation.Outcome)
		if operation.Outcome == OutcomeInvalid {
			promise := PromiseLedger
			if operation.isCounterTransaction() {
				promise = PromiseTransaction
			}
			c.addViolation(choosePromise(operation, promise), "%s: %s", operation, operation.Error)
		}
	}
}

func addOutcome[Key comparable](counts map[Key]map[Outcome]int, key Key, outcome Outcome) {
	if counts[key] == nil {
		counts[key] = map[Outcome]int{}
	}
	counts[key][outcome]++
}

// choosePromise returns P3 for a replica read, and otherwise primaryPromise.
func choosePromise(operation *Operation, primaryPromise Promise) Promise {
	if operation.isReplicaRead() {
		return PromisePrefix
	}
	return primaryPromise
}

// String describes the report to a person.
func (r *Report) String() string {
	var text strings.Builder
	countOutcome := func(outcome Outcome, kinds ...Kind) (count int) {
		for _, kind := range kinds {
			count += r.Counts[kind][outcome]
		}
		return count
	}
	fmt.Fprintf(&text, "shard %d\n", r.Shard)
	fmt.Fprintf(&text, "  writes: %d acknowledged, %d with a false condition, %d refused, %d unknown\n",
		countOutcome(OutcomeOK, KindTransfer, KindSetRegister), countOutcome(OutcomeAborted, KindSetRegister),
		countOutcome(OutcomeRefused, KindTransfer, KindSetRegister), countOutcome(OutcomeUnknown, KindTransfer, KindSetRegister))
	fmt.Fprintf(&text, "  payments: %d in the history; of those with an unknown outcome, %d committed and %d did not\n",
		r.CommittedCount, r.UnknownCommittedCount, r.UnknownDiscardedCount)
	fmt.Fprintf(&text, "  reads: %d linearizable, %d without a token, %d with a token (%d more refused)\n", countOutcome(OutcomeOK, readMix...),
		countOutcome(OutcomeOK, KindReplicaRead), countOutcome(OutcomeOK, KindTokenRead), countOutcome(OutcomeRefused, KindTokenRead))
	fmt.Fprintf(&text, "  transactions: %d writing (%d more aborted by a condition or WATCH, %d unknown), %d reading\n", countOutcome(OutcomeOK, KindIncrement, KindWatchedIncrement),
		countOutcome(OutcomeAborted, KindIncrement, KindWatchedIncrement), countOutcome(OutcomeUnknown, KindIncrement, KindWatchedIncrement), countOutcome(OutcomeOK, KindReadCounters, KindReplicaCounters))
	fmt.Fprintf(&text, "  attempts of payments: %d finally declined for a defect, %d expired\n", countOutcome(OutcomeDeclined, KindTransfer), r.ExpiredCount)
	for _, route := range []Route{RouteForwarded, RouteGateway, RouteAbandoned, RouteLibrary} {
		if counts := r.RouteCounts[route]; counts != nil {
			fmt.Fprintf(&text, "  route %s: %s\n", route, strings.TrimPrefix(fmt.Sprint(counts), "map"))
		}
	}
	if r.CrossShardCounts != nil {
		fmt.Fprintf(&text, "  attempts of payments between shards: %s\n", strings.TrimPrefix(fmt.Sprint(r.CrossShardCounts), "map"))
	}
	fmt.Fprintf(&text, "  change feed: %d transactions received\n", r.FeedChangeCount)
	fmt.Fprintf(&text, "  primaries by epoch: %s\n  longest write gaps:", strings.TrimPrefix(fmt.Sprint(r.Primaries), "map"))
	for _, gap := range r.LongestGaps {
		fmt.Fprintf(&text, " %v (at %.1fs)", gap.Duration().Round(time.Millisecond), gap.Start.Seconds())
	}
	if r.LongestReparentGap > 0 {
		fmt.Fprintf(&text, "\n  longest write gap during a re-parent: %v", r.LongestReparentGap.Round(time.Millisecond))
	}
	if len(r.UnverifiedNodes) > 0 {
		fmt.Fprintf(&text, "\n  nodes that did not serve the last write: %v", r.UnverifiedNodes)
	}
	if len(r.Violations) == 0 {
		return text.String() + "\n  all promises held"
	}
	fmt.Fprintf(&text, "\n  VIOLATIONS: %s", strings.TrimPrefix(fmt.Sprint(r.ViolationCounts), "map"))
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n    %s: %s", violation.Promise, violation.Detail)
	}
	return text.String()
}
