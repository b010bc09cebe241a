package executor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are updated per batch, never per successful request.
type metrics struct {
	prefetchMisses, precomputations      prometheus.Counter
	overlaySize                          prometheus.Gauge
	frameTransactions                    prometheus.Histogram
	queueDuration                        prometheus.Histogram
	commitDuration, confirmationDuration prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16)})
	}
	return &metrics{
		prefetchMisses: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_executor_prefetch_misses_total",
			Help: "Keys that the executor's goroutine had to read from storage itself."}),
		precomputations: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_executor_precomputations_total",
			Help: "Large requests that were computed in the background."}),
		overlaySize: factory.NewGauge(prometheus.GaugeOpts{
			Name: "cascade_executor_overlay_bytes",
			Help: "Size of the overlay of recent writes."}),
		frameTransactions: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "cascade_executor_frame_transactions",
			Help:    "Transactions per committed frame. The sum counts the transactions committed as primary.",
			Buckets: prometheus.ExponentialBuckets(1, 4, 7)}),
		queueDuration:        newDuration("cascade_executor_queue_seconds", "Time for which the first request of a batch waited to be executed."),
		commitDuration:       newDuration("cascade_executor_commit_seconds", "Time from proposing a frame to releasing its replies."),
		confirmationDuration: newDuration("cascade_executor_confirmation_seconds", "Time from requesting a confirmation to releasing its replies."),
	}
}

func (m *metrics) observeRelease(released *batch, now time.Time) {
	seconds := now.Sub(released.sealedAt).Seconds()
	if !released.hasFrame() {
		m.confirmationDuration.Observe(seconds)
		return
	}
	m.commitDuration.Observe(seconds)
	m.frameTransactions.Observe(float64(released.last - released.first + 1))
}
