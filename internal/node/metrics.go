package node

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"example.com/cascade/internal/model/shard"
)

// metrics holds the node's Prometheus metrics. It is also the collector of
// those that are read from the node's status at each scrape.
type metrics struct {
	node                       *Host
	registry                   *prometheus.Registry
	events                     *prometheus.CounterVec
	failoverDuration           *prometheus.HistogramVec
	applyDelay                 prometheus.Histogram
	storeFailures, cleanedKeys prometheus.Counter
}

func newMetrics(h *Host) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	m := &metrics{
		node:     h,
		registry: registry,
		events: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cascade_node_events_total", Help: "Protocol events, by kind.",
		}, []string{"kind"}),
		failoverDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "cascade_node_promotion_seconds", Help: "Time from the old primary's last heartbeat to this node's publication.",
			Buckets: prometheus.ExponentialBuckets(0.01, 2, 12),
		}, []string{"kind"}),
		applyDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "cascade_node_apply_delay_seconds", Help: "Time from a frame's creation, on the primary's clock, to its application here.",
			Buckets: prometheus.ExponentialBucketsRange(0.002, 2, 32),
		}),
		cleanedKeys: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_node_cleaned_keys_total", Help: "Keys of other shards that this node has deleted as the primary.",
		}),
		storeFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_node_store_failures_total", Help: "Store requests without a result.",
		}),
	}
	registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) newHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gatherers := prometheus.Gatherers{m.registry}
		if r := m.node.runtime.Load(); r != nil {
			gatherers = append(gatherers, r.registry)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

func (m *metrics) observeEvent(event shard.Event) {
	m.events.WithLabelValues(string(event.Kind)).Inc()
	if event.Duration > 0 {
		m.failoverDuration.WithLabelValues(string(event.Kind)).Observe(event.Duration.Seconds())
	}
}

// Describe implements prometheus.Collector. It describes nothing, because the
// set of metrics depends on whether the data directory is open.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	emit := func(valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("cascade_node_"+name, help, nil, labels), valueType, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	counter := func(name, help string, value float64) { emit(prometheus.CounterValue, name, help, value, nil) }

	status := m.node.GetStatus()
	emit(prometheus.GaugeValue, "state", "1, labelled with the node's role and state.", 1,
		prometheus.Labels{"role": string(status.Role), "state": string(status.State)})
	emit(prometheus.GaugeValue, "build_info", "1, labelled with the node's version.", 1, prometheus.Labels{"version": shard.CurrentBuild.Version})
	gauge("format_version", "Format version of the node's data directory.", float64(m.node.FormatVersion()))
	gauge("primary_epoch", "Epoch of the newest published primary known.", float64(status.PrimaryEpoch))
	gauge("last_sequence", "End of the log.", float64(status.History.Last().Sequence))
	gauge("commit_sequence", "End of the log's committed prefix.", float64(status.Commit))
	gauge("applied_sequence", "Last sequence applied to storage.", float64(status.AppliedGTID.Sequence))
	gauge("lag_seconds", "How far the stored state trails the primary.", status.LagMs/1000)
	gauge("clock_seconds", "The node's wall clock.", float64(status.Clock.Wall.UnixMilli())/1000)
	gauge("steady_clock_offset_seconds", "How far the clock by which payments expire is ahead of the wall clock.", status.Clock.Steady.Sub(status.Clock.Wall).Seconds())
	if r := m.node.runtime.Load(); r != nil && r.hasForeignKeys() {
		gauge("has_foreign_keys", "1 until the keys that a split has given to another shard are deleted.", 1)
	}
	gauge("children", "Streams that the node feeds.", float64(len(status.Children)))
	counter("snapshots_total", "Rebuilds from a snapshot.", float64(status.Counters.Snapshots))
	counter("stream_opens_total", "Streams opened to a parent.", float64(status.Counters.StreamOpens))
	counter("replication_sent_bytes_total", "Replication bytes sent to other nodes.", float64(status.Counters.BytesSent))
	gauge("blocked_amounts", "Refunds and promised credits that their accounts cannot take.", float64(status.Outbox.BlockedCount))
	for _, outbound := range status.Outbox.Channels {
		labels := prometheus.Labels{"destination": strconv.Itoa(outbound.Destination)}
		emit(prometheus.GaugeValue, "channel_backlog", "Entries that the destination shard has yet to decide.", float64(outbound.BacklogCount), labels)
		emit(prometheus.GaugeValue, "channel_delay_seconds", "For how long it has decided none of them.", float64(outbound.DelayMs)/1000, labels)
		emit(prometheus.GaugeValue, "channel_settlement_delay_seconds", "For how long decided entries have waited without any being settled.", float64(outbound.SettlementDelayMs)/1000, labels)
		if labels["reason"] = string(outbound.Stop); outbound.Stop != "" {
			emit(prometheus.GaugeValue, "channel_stopped", "1 if the channel takes no payment.", 1, labels)
		}
	}
	if progress := status.Backup; progress != nil && !progress.IsZero() {
		gauge("backup_timestamp_seconds", "Time up to which the shard can be restored.", float64(progress.CurrentAt.Unix()))
		gauge("backup_snapshot_timestamp_seconds", "Time of the backup's newest snapshot.", float64(progress.SnapshotAt.Unix()))
	}
	if expiry, hasTLS := m.node.Network.GetExpiry(); hasTLS {
		gauge("certificate_expiry_timestamp_seconds", "End of the validity of the node's certificate.", float64(expiry.Certificate.Unix()))
		gauge("authority_expiry_timestamp_seconds", "End of the validity of the authority that issued it.", float64(expiry.Authority.Unix()))
	}

	r := m.node.runtime.Load()
	if r == nil || !r.diskUsers.TryRLock() {
		return
	}
	defer r.diskUsers.RUnlock()
	usage := r.engine.Metrics()
	gauge("log_bytes", "Size of the log on disk.", float64(r.log.Size()))
	gauge("storage_disk_bytes", "Size of the stored state on disk.", float64(usage.DiskBytes))
	gauge("storage_memory_bytes", "Size of the storage engine's tables and caches.", float64(usage.MemoryBytes))
	gauge("storage_filter_bytes", "Size of the filters that new payments need.", float64(usage.FilterBytes))
	gauge("storage_unloaded_filter_bytes", "Filters that exceed memory_budget, so that lookups read the disk.", float64(usage.UnloadedFilterBytes))
	gauge("storage_runs", "Number of run files.", float64(usage.RunCount))
	gauge("storage_compaction_debt_bytes", "Size of the files that are due for compaction.", float64(usage.CompactionDebtBytes))
	counter("storage_written_bytes_total", "Bytes that the storage engine has written.", float64(usage.WrittenBytes))
	counter("storage_scrubbed_bytes_total", "Bytes of storage that scrubs have read.", float64(usage.ScrubbedBytes))
	counter("storage_damage_total", "Times that a storage file was found damaged.", float64(usage.DamageCount))
	counter("storage_repairs_total", "Damaged ranges of storage files that were overwritten in place.", float64(usage.RepairCount))
	counter("storage_stall_seconds_total", "Time for which applying waited for background work.", usage.StallSeconds)
}

// readProcessUsage returns zeros on a system without /proc.
func readProcessUsage() (cpuSeconds float64, rssBytes uint64) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	stat, err := process.Stat()
	if err != nil {
		return 0, 0
	}
	return stat.CPUTime(), uint64(stat.ResidentMemory())
}
