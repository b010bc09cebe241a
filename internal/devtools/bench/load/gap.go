package load

import "time"

const (
	// maxGapCount bounds the gaps kept per stream.
	maxGapCount = 10_000
	// epochChangeWindow is how long after a gap a new epoch is still its
	// cause: a new primary first answers re-sent duplicates of the old epoch.
	epochChangeWindow = 100 * time.Millisecond
)

// Gap is a period without any acknowledgement on one stream.
type Gap struct {
	Stream int `json:"shard"`
	// Start is the time of the last acknowledgement before the gap.
	Start      time.Time `json:"start"`
	DurationMs float64   `json:"duration_ms"`
	// NewEpoch is the epoch that ended the gap, or 0 if the epoch is unchanged.
	NewEpoch uint64 `json:"new_epoch,omitempty"`
}

// End returns the time of the acknowledgement that ended the gap.
func (g Gap) End() time.Time {
	return g.Start.Add(time.Duration(g.DurationMs * float64(time.Millisecond)))
}

// gapDetector finds the gaps longer than a threshold, and the gap at each
// epoch change however short it is.
type gapDetector struct {
	stream      int
	thresholdMs float64
	lastTime    time.Time
	epoch       uint64
	recent      Gap // The longest gap within epochChangeWindow.
	gaps        []Gap
}

func newGapDetector(stream int, rate float64) *gapDetector {
	detector := &gapDetector{stream: stream, thresholdMs: ToMilliseconds(LateThreshold)}
	if rate > 0 {
		const minMissedCount = 5
		detector.thresholdMs = max(detector.thresholdMs, minMissedCount*1000/rate)
	}
	return detector
}

func (d *gapDetector) observeAcknowledgement(now time.Time, epoch uint64) {
	if d.lastTime.IsZero() {
		d.lastTime, d.epoch = now, epoch
		return
	}
	gap := Gap{Stream: d.stream, Start: d.lastTime, DurationMs: ToMilliseconds(now.Sub(d.lastTime))}
	isNewEpoch := epoch > d.epoch
	if gap.DurationMs >= min(d.thresholdMs, d.recent.DurationMs) || now.Sub(d.recent.End()) > epochChangeWindow ||
		isNewEpoch && d.recent.NewEpoch != 0 {
		d.flush()
		d.recent = gap
	}
	if isNewEpoch {
		d.epoch, d.recent.NewEpoch = epoch, epoch
	}
	d.lastTime = now
}

func (d *gapDetector) flush() {
	if d.recent.NewEpoch != 0 || d.recent.DurationMs >= d.thresholdMs && len(d.gaps) < maxGapCount {
		d.gaps = append(d.gaps, d.recent)
	}
	d.recent = Gap{}
}
