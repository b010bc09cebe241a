package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/devtools/bench/load"
)

const (
	// openLoopWorkerCount bounds the batches in flight per shard. Beyond it,
	// due requests wait in the schedule and then leave in full batches.
	openLoopWorkerCount = 1024
	// pooledWorkerCount bounds the payments per shard that are in flight or wait for a connection of a pool.
	pooledWorkerCount = 16_384
	// defaultPipelineDepth is the number of batches per connection in a closed loop.
	defaultPipelineDepth = 16
	// unlimitedDuration stands for a run that lasts until it is stopped.
	unlimitedDuration = 24 * time.Hour
	progressInterval  = 5 * time.Second
)

// Schedule describes one run.
type Schedule struct {
	// Rate is in requests per second and shard. 0 means a closed loop.
	Rate float64
	// PipelineDepth is the number of batches in flight per connection in a
	// closed loop. The default is 16.
	PipelineDepth int
	// Warmup precedes Duration and is not measured. With Start, a Duration of
	// 0 means until Stop.
	Warmup, Duration time.Duration
	// Start, unless it is zero, is when the warm-up ends.
	Start time.Time
	// TokenReadRate is the total rate of token reads on the readers.
	TokenReadRate float64
	// AtomicRate and LargeWriteRate are the rates of each TransactionKind per shard, beside Rate.
	AtomicRate, LargeWriteRate float64
	// EchoHosts are machines that run RunMachine, and get a plain echo beside the load.
	EchoHosts []string
	// Churn, unless nil, rearranges and disrupts the cluster during the run.
	Churn *Churn
}

// Result describes one run.
type Result struct {
	load.Result
	Transactions []Transactions `json:"transactions,omitempty"`
	TokenReads   []RegionReads  `json:"token_reads,omitempty"`
	// Events holds the planned disruptions and every other change of primary.
	Events     []Event     `json:"events,omitempty"`
	LateCauses []LateCause `json:"late_causes,omitempty"`
	Echoes     []Echo      `json:"echoes,omitempty"`
	// PrimaryChangeCount counts the new epochs in which a request was acknowledged.
	PrimaryChangeCount int        `json:"primary_changes"`
	Reparents          *Reparents `json:"reparents,omitempty"`
	Splits             []Split    `json:"splits,omitempty"`
	Resources          *Resources `json:"resources,omitempty"`
	// Overload is nil except after RunOverload.
	Overload *OverloadResult `json:"overload,omitempty"`
}

// Run is a run in progress.
type Run struct {
	bench    *Bench
	schedule Schedule
	recorder *load.Recorder
	monitor  *monitor // Nil without Options.Admin.
	// churner and reparenter are nil without Schedule.Churn.
	churner      *churner
	reparenter   *reparenter
	churnErr     error
	splits       []Split
	regions      []regionRun
	transactions []transactionRun
	echoes       []*load.Recorder // Parallel to Schedule.EchoHosts.

	stop      context.CancelFunc
	stopTime  chan time.Time
	senders   sync.WaitGroup
	observers sync.WaitGroup
}

type regionRun struct {
	name        string
	readerCount int
	recorder    *load.Recorder
}

// Run sends load as scheduled and returns when every request has its result.
func (b *Bench) Run(ctx context.Context, schedule Schedule) (Result, error) {
	if schedule.Duration <= 0 {
		return Result{}, fmt.Errorf("duration=%s must be positive", schedule.Duration)
	}
	run, err := b.Start(ctx, schedule)
	if err != nil {
		return Result{}, err
	}
	run.senders.Wait()
	return run.Stop(), cmp.Or(ctx.Err(), run.churnErr)
}

// Start sends load in the background. The caller must call Stop.
func (b *Bench) Start(ctx context.Context, schedule Schedule) (*Run, error) {
	if min(schedule.Rate, schedule.TokenReadRate, schedule.AtomicRate, schedule.LargeWriteRate) < 0 || min(schedule.Warmup, schedule.Duration) < 0 || schedule.PipelineDepth < 0 {
		return nil, fmt.Errorf("rate=%g, token_read_rate=%g, atomic_rate=%g, large_write_rate=%g, warmup=%s, duration=%s and pipeline_depth=%d must not be negative",
			schedule.Rate, schedule.TokenReadRate, schedule.AtomicRate, schedule.LargeWriteRate, schedule.Warmup, schedule.Duration, schedule.PipelineDepth)
	}
	schedule.Duration = cmp.Or(schedule.Duration, unlimitedDuration)
	r := &Run{bench: b, schedule: schedule, stopTime: make(chan time.Time, 1)}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if !schedule.Start.IsZero() {
		if time.Now().After(schedule.Start) {
			return nil, fmt.Errorf("start=%s passed before the keys were loaded", schedule.Start.Format(time.RFC3339))
		}
		go LogProcessorUse(ctx, b.options.Log, schedule)
		sleepUntil(ctx, schedule.Start.Add(-schedule.Warmup))
		r.schedule.Warmup = time.Until(schedule.Start)
	}
	// Stop cancels only scheduleCtx, so that requests in flight complete.
	scheduleCtx, stop := context.WithCancel(ctx)
	r.stop = stop
	context.AfterFunc(scheduleCtx, func() { r.stopTime <- time.Now() })
	r.recorder = load.NewRecorder(r.schedule.Warmup, schedule.Duration)
	for _, stream := range b.streams {
		r.senders.Go(func() { r.sendLoad(ctx, scheduleCtx, stream) })
	}
	r.observers.Go(func() { r.logProgress(scheduleCtx) })
	r.startTransactions(ctx, scheduleCtx, TransactionSmall, schedule.AtomicRate)
	r.startTransactions(ctx, scheduleCtx, TransactionLarge, schedule.LargeWriteRate)
	r.startEchoes(scheduleCtx)
	if b.options.SplitsShards {
		r.startSplits(ctx)
	}
	if r.monitor != nil {
		r.observers.Go(func() { r.monitor.poll(scheduleCtx, r.recorder.Start()) })
		r.startTokenReads(ctx, scheduleCtx)
	}
	if r.churner != nil {
		r.senders.Go(func() { r.churnErr = r.churner.run(scheduleCtx, r.recorder.Start(), r.recorder.End()) })
		if interval := schedule.Churn.ReparentInterval; interval > 0 && !schedule.Churn.IsPassive {
			r.senders.Go(func() { r.reparenter.run(scheduleCtx, r.recorder, interval) })
		}
	}
	return r, nil
}

// sendLoad gives each worker a context of its own, because every request locks its context's Done channel.
func (r *Run) sendLoad(ctx, scheduleCtx context.Context, stream stream) {
	stream.generator.WorkerCount = r.countWorkers()
	contexts := make([]context.Context, stream.generator.WorkerCount)
	for worker := range contexts {
		workerCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		contexts[worker] = workerCtx
	}
	stream.generator.Send = func(_ context.Context, batch load.Batch) load.Outcome {
		outcome := stream.source.send(contexts[batch.Worker], batch)
		if stream.acknowledgements != nil && outcome.FailedCount < batch.Count {
			stream.acknowledgements.record(r.bench.client.ShardIndex(stream.hashTag) != stream.shard)
		}
		return outcome
	}
	stream.generator.Run(scheduleCtx, r.schedule.Rate/float64(r.bench.options.getStreamsPerShard()), r.recorder)
}

// prepare does everything that can fail before the schedule starts.
func (r *Run) prepare(ctx context.Context) (err error) {
	if r.bench.options.Admin == nil {
		if r.schedule.Churn != nil {
			return errors.New("churn needs the address of a controller")
		}
		return nil
	}
	if r.monitor, err = newMonitor(ctx, r.bench.options.Admin, r.bench.options.Shards); err != nil {
		return err
	}
	if churn := r.schedule.Churn; churn != nil {
		if (churn.FaultCount > 0 || churn.StopsControllers || churn.Stalls != "") && churn.Injector == nil && r.schedule.Start.IsZero() {
			return errors.New("faults need a running dev cluster, or a start time that all machines share")
		}
		r.reparenter = newReparenter(r.bench, r.monitor)
		r.churner, err = newChurner(r.bench, r.schedule)
	}
	return err
}

func (r *Run) countWorkers() int {
	options := &r.bench.options
	switch {
	case options.Library == LibraryGoRedis:
		return pooledWorkerCount
	case options.MaxBatchSize == 1:
		return options.Client.ConnectionCount
	case r.schedule.Rate == 0:
		return options.Client.ConnectionCount * cmp.Or(r.schedule.PipelineDepth, defaultPipelineDepth)
	default:
		return max(openLoopWorkerCount, options.Client.ConnectionCount)
	}
}

func (r *Run) startTokenReads(ctx, scheduleCtx context.Context) {
	if r.schedule.TokenReadRate == 0 {
		return
	}
	readers := r.bench.listReadersByRegion(r.monitor.getLatest())
	for _, region := range slices.Sorted(maps.Keys(readers)) {
		recorder := load.NewRecorder(r.schedule.Warmup, r.schedule.Duration)
		r.regions = append(r.regions, regionRun{region, len(readers[region]), recorder})
		generator := r.bench.newTokenReadGenerator(ctx, readers[region])
		r.senders.Go(func() { generator.Run(scheduleCtx, r.schedule.TokenReadRate/float64(len(readers)), recorder) })
	}
}

func (r *Run) startEchoes(ctx context.Context) {
	for _, host := range r.schedule.EchoHosts {
		recorder := load.NewRecorder(r.schedule.Warmup, r.schedule.Duration)
		r.echoes = append(r.echoes, recorder)
		r.observers.Go(func() {
			if err := sendEchoes(ctx, host, recorder); err != nil {
				r.bench.logf("no echo of host=%s: %v", host, err)
			}
		})
	}
}

// logProgress logs the last complete seconds at every progressInterval.
func (r *Run) logProgress(ctx context.Context) {
	const secondCount = int(progressInterval / time.Second)
	for end := secondCount; ; end += secondCount {
		deadline := r.recorder.Start().Add(time.Duration(end+1) * time.Second)
		if !deadline.Before(r.recorder.End()) || !sleepUntil(ctx, deadline) {
			return
		}
		var total load.Second
		for index := end - secondCount; index < end; index++ {
			second := r.recorder.GetSecond(index)
			total.AcknowledgedCount += second.AcknowledgedCount
			total.LateCount += second.LateCount
			total.P50Ms, total.P99Ms = max(total.P50Ms, second.P50Ms), max(total.P99Ms, second.P99Ms)
		}
		r.bench.logf("%4d s: %d/s, worst second p50 %.2f ms, p99 %.2f ms, late %d",
			end, total.AcknowledgedCount/int64(secondCount), total.P50Ms, total.P99Ms, total.LateCount)
	}
}

// Stop ends the schedule, waits for the requests in flight, and returns the
// result. It must be called once.
func (r *Run) Stop() Result {
	r.stop()
	stopTime := <-r.stopTime
	r.senders.Wait()
	r.observers.Wait()
	r.recorder.Truncate(stopTime)
	result := Result{Result: r.recorder.Summarize(r.schedule.Rate * float64(len(r.bench.options.Shards)))}
	for _, region := range r.regions {
		region.recorder.Truncate(stopTime)
		result.TokenReads = append(result.TokenReads, summarizeRegionReads(region.name, region.readerCount, region.recorder.Summarize(0)))
	}
	for _, run := range r.transactions {
		run.recorder.Truncate(stopTime)
		result.Transactions = append(result.Transactions, Transactions{run.kind, run.recorder.Summarize(run.rate * float64(len(r.bench.streams)))})
	}
	var planned []Event
	if r.churner != nil {
		planned = r.churner.events
	}
	for _, split := range r.splits {
		result.Splits = append(result.Splits, r.summarizeSplit(split, &result.Result))
	}
	result.Events = attributeGaps(planned, result.Gaps)
	result.LateCauses = attributeLatePeriods(result.Events, result.LatePeriods)
	for index := range result.Events {
		if result.Events[index].countLate(result.Result); result.Events[index].NewEpoch != 0 {
			result.PrimaryChangeCount++
		}
	}
	for index, recorder := range r.echoes {
		if echoes := recorder.Summarize(echoRate); echoes.Latency.Count > 0 {
			result.Echoes = append(result.Echoes, summarizeEchoes(r.schedule.EchoHosts[index], echoes, planned))
		}
	}
	if r.churner != nil {
		result.Reparents = r.reparenter.summarize(r.recorder, result.Events)
	}
	result.Events = slices.DeleteFunc(result.Events, func(event Event) bool { return r.bench.findStream(event.Shard) == nil })
	if r.monitor != nil {
		result.Resources = r.monitor.summarize()
		for index := range result.Events {
			r.monitor.measurePostFailoverWindow(&result.Events[index])
		}
	}
	return result
}

// Search measures capacity in a closed loop and then searches for the highest
// rate per shard with p99 <= 10 ms. It returns that rate and every run.
func (b *Bench) Search(ctx context.Context, schedule Schedule) (rate float64, results []Result, err error) {
	passes := func(rate float64) bool {
		if err != nil {
			return false
		}
		var result Result
		schedule.Rate = rate
		if result, err = b.Run(ctx, schedule); err != nil {
			return false
		}
		b.logf("%s", result.Result)
		results = append(results, result)
		return result.MeetsTarget()
	}
	if passes(0); err != nil {
		return 0, nil, err
	}
	rate = load.SearchRate(results[0].AchievedRate/float64(len(b.options.Shards)), passes)
	return rate, results, err
}
