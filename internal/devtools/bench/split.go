package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// splitDelay lets the run show its latency without a split.
	splitDelay = 3 * time.Second
	// cutoverWindow is the time on each side of a cutover in which a pause counts as its effect.
	cutoverWindow = 250 * time.Millisecond
)

// Split describes the split of one shard during a run.
type Split struct {
	Shard int       `json:"shard"`
	Child int       `json:"child"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Err   string    `json:"error,omitempty"`
	// MovedPauseMs and KeptPauseMs are the longest times without an acknowledgement around the cutover, for the hash tag
	// that moved and for the one that stayed. They are 0 with Options.HasCustomerTags, whose batches mix both.
	MovedPauseMs float64 `json:"moved_pause_ms"`
	KeptPauseMs  float64 `json:"kept_pause_ms"`
	// Cutover is the time of the child's first acknowledgement.
	Cutover time.Time `json:"cutover,omitzero"`
	// RequestCount and LateCount cover all shards, in the seconds from Start to End.
	RequestCount int64 `json:"requests"`
	LateCount    int64 `json:"late"`

	// epoch is the source's at the start.
	epoch gtid.Epoch
}

// acknowledgementLog keeps the times of one stream's acknowledgements. It is safe for concurrent use.
type acknowledgementLog struct {
	mutex sync.Mutex
	times []time.Time
	// movedAt is the time of the first one from another shard than the stream's.
	movedAt time.Time
}

func (l *acknowledgementLog) record(isMoved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.times = append(l.times, time.Now()); isMoved && l.movedAt.IsZero() {
		l.movedAt = l.times[len(l.times)-1]
	}
}

// findLongestPause returns the longest interval between two acknowledgements that overlaps the cutoverWindow around cutover.
func (l *acknowledgementLog) findLongestPause(cutover time.Time) (pause time.Duration) {
	first, _ := slices.BinarySearchFunc(l.times, cutover.Add(-cutoverWindow), time.Time.Compare)
	for index := max(first, 1); index < len(l.times) && l.times[index-1].Before(cutover.Add(cutoverWindow)); index++ {
		pause = max(pause, l.times[index].Sub(l.times[index-1]))
	}
	return pause
}

// getStreamsPerShard is 2 if a split is to move one of a shard's hash tags, and leave the other.
func (o *Options) getStreamsPerShard() int {
	if o.SplitsShards && !o.HasCustomerTags {
		return 2
	}
	return 1
}

// chooseHashTags returns one tag for each of shard's streams, with the lowest slot first. A split moves the highest.
func (b *Bench) chooseHashTags(ctx context.Context, shard int) (hashTags []string, err error) {
	for range b.options.getStreamsPerShard() {
		hashTag, err := b.findUnusedHashTag(ctx, shard)
		if err != nil {
			return nil, err
		}
		hashTags = append(hashTags, hashTag)
	}
	slices.SortFunc(hashTags, func(a, b string) int { return hashslot.Compute([]byte(a)) - hashslot.Compute([]byte(b)) })
	return hashTags, nil
}

// startSplits splits every loaded shard at once, each by half of its load.
func (r *Run) startSplits(ctx context.Context) {
	r.splits = make([]Split, len(r.bench.options.Shards))
	for index, shard := range r.bench.options.Shards {
		r.senders.Go(func() {
			sleepUntil(ctx, r.recorder.Start().Add(splitDelay))
			split := Split{Shard: shard, Start: time.Now()}
			operation, err := r.bench.options.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindSplitShard, Shard: &shard, Reason: "benchmark"}, nil)
			if split.End = time.Now(); err != nil {
				split.Err = err.Error()
			} else if split.Child, split.epoch = operation.Steps[0].Split.Child, operation.Steps[0].Epoch; split.End.After(r.recorder.End()) {
				split.Err = "the split outlasted the load; raise --duration"
			}
			r.splits[index] = split
		})
	}
}

// summarizeSplit completes split from the acknowledgements and from result, in which the cutover then is no change of primary.
func (r *Run) summarizeSplit(split Split, result *load.Result) Split {
	if index := slices.IndexFunc(result.Gaps, func(gap load.Gap) bool {
		return gap.Stream%hashslot.Count == split.Shard && gtid.Epoch(gap.NewEpoch).Generation() > split.epoch.Generation()
	}); index >= 0 {
		result.Gaps[index].NewEpoch = 0
	}
	for index, second := range result.Series {
		if start := result.Start.Add(time.Duration(index) * time.Second); start.Add(time.Second).After(split.Start) && start.Before(split.End) {
			split.RequestCount, split.LateCount = split.RequestCount+second.AcknowledgedCount, split.LateCount+second.LateCount
		}
	}
	var logs []*acknowledgementLog
	for _, stream := range r.bench.streams {
		if stream.shard == split.Shard && stream.acknowledgements != nil {
			logs = append(logs, stream.acknowledgements)
		}
	}
	if len(logs) == 2 && !logs[1].movedAt.IsZero() {
		split.Cutover = logs[1].movedAt
		split.KeptPauseMs = load.ToMilliseconds(logs[0].findLongestPause(split.Cutover))
		split.MovedPauseMs = load.ToMilliseconds(logs[1].findLongestPause(split.Cutover))
	}
	return split
}

func (r *Result) printSplits(printf func(format string, arguments ...any)) {
	if len(r.Splits) > 0 {
		printf("\nSPLIT OF\tCHILD\tFROM S\tTO S\tMOVED PAUSE MS\tKEPT PAUSE MS\tLATE MEANWHILE\tNOTE")
	}
	for _, split := range r.Splits {
		printf("%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%d of %d\t%s", split.Shard, split.Child, split.Start.Sub(r.Start).Seconds(), split.End.Sub(r.Start).Seconds(),
			split.MovedPauseMs, split.KeptPauseMs, split.LateCount, split.RequestCount, split.Err)
	}
}
