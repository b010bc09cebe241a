package manyshards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/emulation"
)

// Options configures a Generator.
type Options struct {
	Plan
	// Index is below Plan.GeneratorCount.
	Index int
	// Client's RetryTimeout is how long a payment may take before it fails.
	Client client.Options
	// Start is when the warm-up ends. If it is zero, the warm-up begins once all generators are ready.
	Start time.Time
	// Tick is the time between two wake-ups of the sender, each of which sends the payments that are due.
	Tick time.Duration
	// MaxInFlightCount bounds the memory. A payment that is due while so many of its payer shard wait fails as "unsent".
	MaxInFlightCount int
	// DrainTimeout is how long after the schedule's end a payment fails as "unfinished".
	DrainTimeout time.Duration
	// BarrierTimeout limits each wait for the other generators, and the time to settle failed payments.
	BarrierTimeout time.Duration
	// CheckInterval makes Check read the records of one payment in CheckInterval. The balances reflect all.
	CheckInterval int
	// Churn, unless nil, disrupts the cluster through Admin. Without Start, its faults need an Injector.
	Churn *bench.Churn
	Admin *adminapi.Client
	// Log receives progress lines.
	Log io.Writer
}

// Generator sends one share of a plan's payments. Call Run, then Check, then Close.
type Generator struct {
	options   Options
	client    *client.Client
	workload  *workload
	schedule  schedule
	start     time.Time
	recorder  *recorder
	disruptor *bench.Disruptor // Nil without Options.Churn.
}

const causeUnsent = "unsent"

var errUnsent = errors.New("too many payments are in flight")

// Open creates this generator's accounts, and waits until the other generators have created theirs.
func Open(ctx context.Context, options Options) (*Generator, error) {
	if options.Index < 0 || options.Index >= options.GeneratorCount || min(options.MaxInFlightCount, options.CheckInterval) < 1 || options.Tick < 0 {
		return nil, fmt.Errorf("generator_index=%d must be from 0 to below generators=%d, max_in_flight=%d and check_interval=%d positive, and tick=%s not negative",
			options.Index, options.GeneratorCount, options.MaxInFlightCount, options.CheckInterval, options.Tick)
	}
	if options.GeneratorCount == 1 {
		options.Seed = cmp.Or(options.Seed, rand.Uint64()>>11) // Exact in a JSON number.
	}
	clusterClient, err := client.Connect(ctx, options.Client)
	if err != nil {
		return nil, err
	}
	g := &Generator{options: options, client: clusterClient}
	if err := g.prepare(ctx); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func (g *Generator) prepare(ctx context.Context) (err error) {
	openedAt, plan := time.Now(), &g.options.Plan
	if err := plan.applyDefaults(g.client.ListShards()); err != nil {
		return err
	}
	if g.workload, err = newWorkload(plan, g.client.ShardIndex); err != nil {
		return err
	}
	g.schedule = plan.newSchedule()
	if g.options.Churn != nil {
		if g.disruptor, err = g.prepareChurn(ctx); err != nil {
			return err
		}
	}
	if err := g.openAccounts(ctx); err != nil {
		return fmt.Errorf("open accounts: %w", err)
	}
	g.logf("opened its share of %d accounts in %.1f s; seed %d", plan.AccountCount, time.Since(openedAt).Seconds(), plan.Seed)
	deadline := time.Now().Add(g.options.BarrierTimeout)
	if g.start = g.options.Start; !g.start.IsZero() {
		if deadline = g.start.Add(-plan.Warmup); time.Now().After(deadline) {
			return fmt.Errorf("generator_index=%d missed the warm-up=%s before start=%s by %s",
				g.options.Index, plan.Warmup, g.start.Format(time.RFC3339), time.Since(deadline).Round(time.Millisecond))
		}
	}
	readyAt, err := g.passBarrier(ctx, stageReady, deadline)
	if g.start.IsZero() {
		const startDelay = 5 * barrierPollInterval
		g.start = readyAt.Add(startDelay + plan.Warmup)
	}
	g.start = time.Now().Add(time.Until(g.start)) // Adds a monotonic reading.
	return err
}

// GetStart returns when the warm-up ends.
func (g *Generator) GetStart() time.Time { return g.start }

// Close closes the connections to the cluster.
func (g *Generator) Close() { g.client.Close() }

func (g *Generator) logf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(g.options.Log, format+"\n", arguments...)
}

// Run returns once every payment has a result or has failed, and every disruption is undone.
// Even with an error, the report has what was measured.
func (g *Generator) Run(ctx context.Context) (*Report, error) {
	g.logf("measurement starts at %s (Unix time %.3f)", g.start.UTC().Format(time.RFC3339Nano), float64(g.start.UnixMilli())/1000)
	g.recorder = newRecorder(g.workload, g.options.Index, g.start, g.disruptor != nil && g.options.Churn.ReparentInterval > 0)
	var churn errgroup.Group
	var disruptions []bench.Disruption
	var moves bench.Reparents
	if g.disruptor != nil {
		churn.Go(func() (err error) {
			disruptions, moves, err = g.disruptor.Run(ctx, g.recorder)
			return err
		})
	}
	maxInFlightCount := g.sendPayments(ctx)
	err, report := churn.Wait(), g.recorder.report
	g.recorder.finish()
	report.Generators[0].MaxInFlightCount, report.Disruptions = maxInFlightCount, disruptions
	report.Generators[0].IsInterrupted = ctx.Err() != nil
	report.Reparents.Refusals, report.Reparents.Failures = moves.Refusals, moves.Failures
	for _, count := range moves.CountByRole {
		report.Reparents.SucceededCount += count
	}
	return report, cmp.Or(ctx.Err(), err)
}

// sendPayments sends each payment when it is due, and returns the sum of the most that each payer shard had in flight.
func (g *Generator) sendPayments(ctx context.Context) (maxInFlightCount int) {
	// Closing the client ends all calls. Each would lock the Done channel of a shared context.
	drainCtx, cancel := context.WithDeadline(ctx, g.recorder.End().Add(g.options.DrainTimeout))
	defer cancel()
	defer context.AfterFunc(drainCtx, g.client.Close)()
	callCtx := context.WithoutCancel(ctx)
	// A shard that is stalled cannot take the workers of the others.
	pools := make([]workerPool, len(g.options.PayerShards))
	for index := range pools {
		pools[index].runTask = func(index uint64) { g.measurePayment(callCtx, index) }
	}
	wakeup.Sleep(ctx, time.Until(g.start.Add(-g.options.Warmup)))
	now := -g.options.Warmup - g.options.Tick - 1
	for index := uint64(g.options.Index); index < g.schedule.countPayments(); index += uint64(g.options.GeneratorCount) {
		due := g.schedule.getOffset(index)
		if due > now {
			emulation.SleepPrecisely(max(due, now+g.options.Tick) - time.Since(g.start))
			if now = time.Since(g.start); ctx.Err() != nil {
				break
			}
		}
		if !pools[index%uint64(len(pools))].tryStart(index, g.options.MaxInFlightCount) {
			p := g.workload.getPayment(index)
			g.recorder.record(index, &p, timing{due, now, now}, client.Receipt{}, errUnsent)
		}
	}
	for index := range pools {
		pools[index].close()
		maxInFlightCount += pools[index].maxBusyCount
	}
	return maxInFlightCount
}

func (g *Generator) measurePayment(ctx context.Context, index uint64) {
	p := g.workload.getPayment(index)
	times := timing{scheduled: g.schedule.getOffset(index), sent: time.Since(g.start)}
	receipt, err := g.pay(ctx, &p)
	times.completed = time.Since(g.start)
	if token := receipt.Token; err == nil && !p.isRefused && !p.isDuplicate && times.scheduled >= 0 && tracepoint.IsSampled(token.Sequence) {
		tracepoint.Record(tracepoint.Completed, token.Shard, token.Sequence, time.Now(), "")
		tracepoint.Record(tracepoint.Scheduled, token.Shard, token.Sequence, g.start.Add(times.scheduled), "")
		tracepoint.Record(tracepoint.ClientSent, token.Shard, token.Sequence, g.start.Add(times.sent), "")
	}
	g.recorder.record(index, &p, times, receipt, err)
}

// pay returns nil if p has the final result that the plan determines, and bench.ErrMismatch if it has the other.
func (g *Generator) pay(ctx context.Context, p *payment) (receipt client.Receipt, err error) {
	legs := g.workload.appendLegs(make([]client.Payment, 0, 2), p)
	if len(legs) == 1 {
		receipt, err = g.client.Transfer(ctx, legs[0])
	} else {
		var receipts []client.Receipt
		if receipts, err = g.client.TransferAtomic(ctx, legs...); err == nil {
			receipt = receipts[0]
		}
	}
	switch isDeclined := errors.Is(err, client.ErrDeclined); {
	case err != nil && !isDeclined:
		return client.Receipt{}, err
	case isDeclined != p.isRefused:
		return client.Receipt{}, errors.Join(fmt.Errorf("%w: payment key=%s has declined=%t, expected %t", bench.ErrMismatch, legs[0].Key, isDeclined, p.isRefused), err)
	default:
		return receipt, nil
	}
}

var causePattern = regexp.MustCompile(`cause=(\w+)`)

// classifyFailure returns the cause under which a report counts err.
func classifyFailure(err error) string {
	switch {
	case errors.Is(err, errUnsent):
		return causeUnsent
	case errors.Is(err, bench.ErrMismatch):
		return "wrong result"
	case errors.Is(err, client.ErrClosed):
		return "unfinished"
	case errors.Is(err, client.ErrPending):
		return "pending"
	case errors.Is(err, client.ErrOverloaded):
		return "overload"
	}
	if match := causePattern.FindStringSubmatch(err.Error()); match != nil {
		return match[1]
	}
	if errors.Is(err, client.ErrUncertain) {
		return "uncertain"
	}
	return "other"
}
