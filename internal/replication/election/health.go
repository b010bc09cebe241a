package election

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// Clients do not notice storage that trails the commits by up to hiddenApplyLag,
	// or fsyncs of up to hiddenSyncLag on a primary that commits do not wait for.
	hiddenApplyLag = time.Second
	hiddenSyncLag  = 250 * time.Millisecond
	// RecoveryDuration is how long a node must be fast before it counts as healthy again.
	RecoveryDuration = time.Second
	// HealthyDuration is how long a healthy voter justifies a short timeout, so that one stall of all voters changes nothing.
	HealthyDuration = 2 * RecoveryDuration
	// loadWindow is the time over which a machine's load is averaged.
	loadWindow = 3 * time.Second
	// Stalls that follow each other within starvationWindow add up. One counts for at most maxStarvationStep.
	starvationWindow  = 100 * time.Millisecond
	maxStarvationStep = 15 * time.Millisecond
	// frequentStallShare is the share of the time from which stalls often follow each other without a heartbeat between them.
	frequentStallShare = 0.12
)

// CandidatePenalty says why a voter would be a bad primary. Lower is better.
type CandidatePenalty uint8

// The penalties.
const (
	PenaltyNone CandidatePenalty = iota
	PenaltyApplyBacklog
	PenaltyUnhealthy  // was recently slow
	PenaltyRebuilding // cannot lead
	PenaltyFailed     // recently could not finish an election, or could not commit
	PenaltyUnusable   // would serve no payment
)

// Condition tells healthy voters apart. The zero value is the best.
type Condition struct {
	// IsCold is true until storage has loaded its filters and caches.
	IsCold bool `cbor:"1,keyasint,omitempty"`
	// StalledPercent is the share of time in which the process waited for a processor.
	StalledPercent int `cbor:"2,keyasint,omitempty"`
	// WasHealthy is true if the voter has a penalty, but had none within HealthyDuration.
	WasHealthy bool `cbor:"3,keyasint,omitempty"`
	// WaitPercent is that of Service.
	WaitPercent int `cbor:"4,keyasint,omitempty"`
	// StolenPercent is that of Service.
	StolenPercent int `cbor:"5,keyasint,omitempty"`
}

// Service is what a node knows of its ability to serve clients, beyond its log.
type Service struct {
	// ReadLatency is how long storage's reads of the disk take now.
	ReadLatency time.Duration
	// ProcessorTime is the total that the process has used.
	ProcessorTime time.Duration
	IsCold        bool
	// IsUnusable is true if the disk is full, or clients cannot connect.
	IsUnusable bool
	// HasBulkLoad is true if clients are sending work that would saturate any primary.
	HasBulkLoad bool
	// ChannelCount is the number of other shards with which this one has lately exchanged payments.
	ChannelCount int
	// WaitPercent is how long the kernel has lately kept the process's threads waiting for processors, in percent of the time that they ran.
	WaitPercent int
	// StolenPercent is how long the host of this virtual machine has lately withheld its processors, in percent of the time that they ran.
	StolenPercent int
}

// Health measures the latency that a voter's own machine would add to a payment (F8).
type Health struct {
	service           Service
	syncLag, applyLag LagMeter
	stalledShare      rate
	starvedShare      rate
	pausedShare       rate
	penalizedUntil    [PenaltyUnusable + 1]time.Duration
	healthyUntil      time.Duration
	wasHealthy        bool
}

// ObserveLog takes the ends of the log, and of its durable prefix.
func (h *Health) ObserveLog(now time.Duration, last, synced gtid.Sequence) {
	h.syncLag.Observe(now, uint64(last), uint64(synced))
}

// ObserveStorage takes the commit sequence, and the last one that storage has applied.
func (h *Health) ObserveStorage(now time.Duration, commit, applied gtid.Sequence, service Service) {
	h.applyLag.Observe(now, uint64(commit), uint64(applied))
	h.service = service
}

// Tick reports that elapsed has passed, of which the process did not run for stalled.
func (h *Health) Tick(elapsed, stalled time.Duration) {
	h.stalledShare.add(float64(stalled), elapsed, loadWindow)
	if stalled < max(minStall, elapsed/2) {
		stalled = 0 // A timer can be that late on a machine with capacity to spare.
	}
	h.starvedShare.add(float64(min(stalled, maxStarvationStep)), elapsed, starvationWindow)
	h.pausedShare.add(float64(stalled), elapsed, loadWindow)
}

// HasFrequentStalls reports whether the process has lately lost frequentStallShare of its time to stalls of at least minStall.
func (h *Health) HasFrequentStalls() bool { return h.pausedShare >= frequentStallShare }

// GetStarvation returns how much of the last starvationWindow the process has lost to short stalls. Each is
// too short for the failure detector, but together they cut the primary's capacity, and its clients queue.
func (h *Health) GetStarvation() time.Duration {
	return time.Duration(h.starvedShare * rate(starvationWindow))
}

// Latency is how long the slowest steps of a payment take on one voter, apart from its wait behind other requests.
type Latency struct {
	// Writing covers the log, which every voter writes at the same rate.
	Writing time.Duration
	// Serving covers storage, processors and links, which only the primary's clients load.
	Serving time.Duration
}

// GetMax returns the latency of the slowest step.
func (l Latency) GetMax() time.Duration { return max(l.Writing, l.Serving) }

// GetLatency returns this voter's latency as a primary whose commits take roundTrip.
func (h *Health) GetLatency(now, roundTrip time.Duration, isSyncOptional bool) Latency {
	latency := Latency{Writing: h.syncLag.getAge(now), Serving: max(roundTrip, h.applyLag.Get(now)-hiddenApplyLag, h.service.ReadLatency)}
	if h.service.IsUnusable {
		latency.Writing = Unavailable
	} else if isSyncOptional {
		latency.Writing -= hiddenSyncLag
	}
	return latency
}

// GetSyncLag returns how long the last frames that the voter has synced waited for that, or the next have waited if that is longer.
func (h *Health) GetSyncLag(now time.Duration) time.Duration {
	return max(h.syncLag.latest, h.syncLag.getAge(now))
}

// Describe returns the parts of GetLatency, for an event.
func (h *Health) Describe(now time.Duration) string {
	return fmt.Sprintf("sync_lag=%s apply_lag=%s read_latency=%s starvation=%s stolen_percent=%d unusable=%t",
		h.syncLag.getAge(now), h.applyLag.Get(now), h.service.ReadLatency, h.GetStarvation(), h.service.StolenPercent, h.service.IsUnusable)
}

// GetCondition returns what the voter tells the others.
func (h *Health) GetCondition() Condition {
	return Condition{
		IsCold: h.service.IsCold, StalledPercent: int(100 * h.stalledShare), WasHealthy: h.wasHealthy,
		WaitPercent: h.service.WaitPercent, StolenPercent: h.service.StolenPercent,
	}
}

// Penalize gives the voter penalty at least until the given time.
func (h *Health) Penalize(penalty CandidatePenalty, until time.Duration) {
	h.penalizedUntil[penalty] = max(h.penalizedUntil[penalty], until)
}

// ObservePenalty takes the penalty that the voter shows the others. Call it at every tick.
func (h *Health) ObservePenalty(now time.Duration, penalty CandidatePenalty) {
	if penalty == PenaltyNone {
		h.healthyUntil = now + HealthyDuration
	}
	h.wasHealthy = penalty != PenaltyNone && now < h.healthyUntil
}

// GetPenalty returns the highest penalty that has not ended.
func (h *Health) GetPenalty(now time.Duration) CandidatePenalty {
	penalty := PenaltyUnusable
	for penalty > PenaltyNone && now >= h.penalizedUntil[penalty] {
		penalty--
	}
	return penalty
}
