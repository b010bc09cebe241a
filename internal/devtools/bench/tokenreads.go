package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/shard"
)

// RegionReads describes the token reads on one region's readers. Each asks for
// the payment acknowledged last, so its latency is the reader's lag.
type RegionReads struct {
	Region      string       `json:"region"`
	ReaderCount int          `json:"readers"`
	Latency     load.Latency `json:"latency"`
	// FloorMs, the median of each second's fastest read, is the link's delay.
	// LagP99Ms is the 99th percentile beyond it.
	FloorMs  float64 `json:"floor_ms"`
	LagP99Ms float64 `json:"lag_p99_ms"`
	// RefusedCount counts the reads that were stale or could not be sent.
	RefusedCount int64  `json:"refused"`
	LastError    string `json:"last_error,omitempty"`
}

// reader is a node that serves token reads of a ledger's payments.
type reader struct {
	address string
	ledger  *ledger
}

// listReadersByRegion returns the readers of the shards that receive payments.
func (b *Bench) listReadersByRegion(status adminapi.Status) map[string][]reader {
	readers := map[string][]reader{}
	for _, shardStatus := range status.Shards {
		stream := b.findStream(shardStatus.ID)
		if stream == nil {
			continue
		}
		for _, node := range shardStatus.Nodes {
			if ledger, isLedger := stream.source.(*ledger); isLedger && node.Role == shard.RoleReader {
				readers[node.Region] = append(readers[node.Region], reader{node.Address, ledger})
			}
		}
	}
	return readers
}

// newTokenReadGenerator returns a generator that reads from readers in turn.
func (b *Bench) newTokenReadGenerator(ctx context.Context, readers []reader) *load.Generator {
	return &load.Generator{
		WorkerCount:  4096,
		MaxBatchSize: 1,
		Send: func(_ context.Context, batch load.Batch) (outcome load.Outcome) {
			err := readers[batch.First%uint64(len(readers))].readLatestPayment(ctx)
			if errors.Is(err, ErrMismatch) {
				err = b.mismatches.record(err)
			}
			if err != nil {
				outcome.AddFailure(err)
			}
			return outcome
		},
	}
}

func (r reader) readLatestPayment(ctx context.Context) error {
	latest := r.ledger.latest.Load()
	if latest == nil {
		return errors.New("no payment has been acknowledged yet")
	}
	payment := r.ledger.buildPayment(latest.index)
	id, err := compareRecord(payment, r.ledger.client.ReadAfterOn(ctx, r.address, latest.token, buildRecordCommand(payment)...), r.ledger.customers != nil)
	if err == nil && id != latest.token.GTID {
		err = fmt.Errorf("%w: payment key=%s has gtid=%s", ErrMismatch, payment.Key, id)
	}
	if err != nil {
		return fmt.Errorf("read at address=%s after token=%s: %w", r.address, latest.token, err)
	}
	return nil
}

func summarizeRegionReads(region string, readerCount int, result load.Result) RegionReads {
	var minimums []float64
	for _, second := range result.Series {
		minimums = append(minimums, second.MinMs)
	}
	floorMs := computeMedian(minimums)
	return RegionReads{
		Region:       region,
		ReaderCount:  readerCount,
		Latency:      result.Latency,
		FloorMs:      floorMs,
		LagP99Ms:     result.Latency.P99Ms - floorMs,
		RefusedCount: result.FailedCount + result.UnsentCount,
		LastError:    result.LastError,
	}
}

// computeMedian returns the upper median of values, or 0 if there are none.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
