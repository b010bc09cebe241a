package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

const (
	// An overload's capacity is measured for at most maxCapacityDuration.
	maxCapacityDuration = 3 * time.Second
	// The latency after an overload is measured for one second, from recoveryDelay after its end.
	recoveryDelay = 2 * time.Second
)

// Overload describes the load of a second account on the first shard, beside that of a Schedule.
type Overload struct {
	Kind FloodKind
	// Password is empty if the cluster has no accounts. Both loads then have the same share.
	User, Password  string
	ConnectionCount int
	// Factor is the offered rate, as a multiple of the rate of a closed loop.
	Factor float64
}

// OverloadResult describes the second account. Rates are in requests per second.
type OverloadResult struct {
	Kind            FloodKind `json:"kind"`
	ConnectionCount int       `json:"connections"`
	// Capacity is the rate of a closed loop, without the first account.
	Capacity float64 `json:"capacity"`
	// SentRate is below OfferedRate if the sockets were full.
	OfferedRate float64 `json:"offered_rate"`
	SentRate    float64 `json:"sent_rate"`
	ServedRate  float64 `json:"served_rate"`
	// RefusedCount counts the replies with cause=overload, and FailedCount all other errors.
	RefusedCount int64  `json:"refused"`
	FailedCount  int64  `json:"failed"`
	LastError    string `json:"last_error,omitempty"`
	// DrainMs is the time from the end of the overload to its last reply.
	DrainMs float64 `json:"drain_ms"`
	// Recovered is the first account's latency in the third second after the overload.
	Recovered load.Latency `json:"recovered"`
}

func (r *OverloadResult) String() string {
	return fmt.Sprintf("overload by %s on %d connections: capacity %.0f/s, offered %.0f/s, sent %.0f/s, served %.0f/s (%.0f%%), refused %d, failed %d %s\n"+
		"its last reply came after %.0f ms; %v after its end, p99 was %.2f ms",
		r.Kind, r.ConnectionCount, r.Capacity, r.OfferedRate, r.SentRate, r.ServedRate, 100*r.ServedRate/r.Capacity,
		r.RefusedCount, r.FailedCount, r.LastError, r.DrainMs, recoveryDelay, r.Recovered.P99Ms)
}

// RunOverload is Run while another account overloads the first shard. It also checks that no refused payment has moved money.
func (b *Bench) RunOverload(ctx context.Context, schedule Schedule, overload Overload) (result Result, err error) {
	if !slices.Contains([]FloodKind{FloodWrites, FloodReads, FloodRetries}, overload.Kind) || overload.ConnectionCount < 1 || overload.Factor <= 0 {
		return result, fmt.Errorf("overload_kind=%q must be writes, reads or retries, and overload_connections=%d and overload_factor=%g positive",
			overload.Kind, overload.ConnectionCount, overload.Factor)
	}
	f := new(flood)
	defer f.close()
	if err := b.prepareFlood(ctx, f, &overload); err != nil {
		return result, fmt.Errorf("prepare the overload: %w", err)
	}
	capacity, err := f.measureCapacity(ctx, overload.Kind, min(schedule.Duration, maxCapacityDuration))
	if err != nil {
		return result, fmt.Errorf("measure the capacity: %w", err)
	}
	summary := &OverloadResult{Kind: overload.Kind, ConnectionCount: overload.ConnectionCount, Capacity: capacity, OfferedRate: overload.Factor * capacity}
	floodErrors := make(chan error, 1)
	end := time.Now().Add(schedule.Warmup + schedule.Duration)
	go func() {
		sleepUntil(ctx, end.Add(-schedule.Duration))
		counts, err := f.run(ctx, overload.Kind, summary.OfferedRate, schedule.Duration)
		summary.DrainMs = max(0, time.Since(end).Seconds()*1000)
		summary.SentRate, summary.ServedRate = float64(counts.sent.Load())/schedule.Duration.Seconds(), float64(counts.served.Load())/schedule.Duration.Seconds()
		summary.RefusedCount, summary.FailedCount, summary.LastError = counts.refused.Load(), counts.failed.Load(), *cmp.Or(counts.lastError.Load(), new(""))
		floodErrors <- err
	}()
	result, err = b.Run(ctx, schedule)
	recovered, recoveryErr := b.Run(ctx, Schedule{Rate: schedule.Rate, Warmup: max(0, time.Until(end.Add(recoveryDelay))), Duration: time.Second})
	if err := cmp.Or(<-floodErrors, err, recoveryErr); err != nil {
		return result, err
	}
	result.Overload, summary.Recovered = summary, recovered.Latency
	return result, b.checkFlood(ctx, f, summary.FailedCount)
}

// prepareFlood opens the accounts of f, and connects it to the gateway or the primary.
func (b *Bench) prepareFlood(ctx context.Context, f *flood, overload *Overload) (err error) {
	shard := b.options.Shards[0]
	if f.hashTag, err = b.findUnusedHashTag(ctx, shard); err != nil {
		return err
	}
	err = forEachRange(ctx, floodAccountCount, keysPerRequest, func(ctx context.Context, first, end int) error {
		command := []string{"MSET"}
		for account := uint64(first); account < uint64(end); account++ {
			command = append(command, string(f.appendKey(nil, "payer:", account)), strconv.FormatInt(load.OpeningBalance, 10), string(f.appendKey(nil, "payee:", account)), "0")
		}
		reply, _ := b.client.Write(ctx, command...)
		return reply.Error()
	})
	switch {
	case err != nil:
		return err
	case b.options.GatewayAddress != "":
		return f.connect(ctx, b.options.GatewayAddress, nil, overload)
	case b.options.Admin == nil:
		return errors.New("it needs the address of a controller or a gateway")
	}
	status, err := b.options.Admin.GetShardStatus(ctx, shard)
	for _, node := range status.Nodes {
		if node.ID == status.Primary {
			return f.connect(ctx, node.Address, b.options.Client.TLS, overload)
		}
	}
	return errors.Join(fmt.Errorf("shard=%d has no primary", shard), err)
}

// measureCapacity returns the rate of kind in a closed loop. It first sends the payments that reads and retries name.
func (f *flood) measureCapacity(ctx context.Context, kind FloodKind, duration time.Duration) (rate float64, err error) {
	for _, phase := range slices.Compact([]FloodKind{FloodWrites, kind}) {
		counts, err := f.run(ctx, phase, 0, duration)
		if err != nil {
			return 0, err
		}
		if errorCount := counts.refused.Load() + counts.failed.Load(); errorCount > 0 || counts.served.Load() == 0 {
			return 0, fmt.Errorf("a closed loop of %s had served_count=%d and error_count=%d: %s",
				phase, counts.served.Load(), errorCount, *cmp.Or(counts.lastError.Load(), new("cause=overload")))
		}
		f.oldCount, rate = f.paymentCount.Load(), float64(counts.served.Load())/duration.Seconds()
	}
	return rate, nil
}

// checkFlood compares the payees' balances with the acknowledged payments. Up to failedCount others may have committed.
func (b *Bench) checkFlood(ctx context.Context, f *flood, failedCount int64) error {
	command := []string{"MGET"}
	for account := range uint64(floodAccountCount) {
		command = append(command, string(f.appendKey(nil, "payee:", account)))
	}
	balances, err := b.client.Read(ctx, command...).AsIntSlice()
	if err != nil {
		return fmt.Errorf("read the balances of the overload: %w", err)
	}
	var sum int64
	for _, balance := range balances {
		sum += balance
	}
	if paidCount := f.paidCount.Load(); sum < paidCount || sum > paidCount+failedCount {
		return fmt.Errorf("%w: the overload's payees hold sum=%d after acknowledged_count=%d and failed_count=%d", ErrMismatch, sum, paidCount, failedCount)
	}
	return nil
}
