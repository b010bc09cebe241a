package controller

import (
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/release"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/topology"
)

// shardMetric is a gauge with one value for each shard, set after each poll of the fleet.
type shardMetric struct {
	name, help string
	getValue   func(adminapi.ShardStatus) float64
}

// maskUnknown returns NaN in place of a value that is unknown.
func maskUnknown(value float64, isUnknown bool) float64 {
	if isUnknown {
		return math.NaN()
	}
	return value
}

var shardMetrics = []shardMetric{
	{"writable", "1 if the primary answers, can meet the rule and accepts payments.", func(shard adminapi.ShardStatus) float64 {
		return convertToGauge(shard.Writable)
	}},
	{"unknown", "1 if no working primary answers, but voters that do not answer may commit.", func(shard adminapi.ShardStatus) float64 {
		return convertToGauge(shard.Unknown)
	}},
	{"healthy", "1 if the shard's status has no warning.", func(shard adminapi.ShardStatus) float64 {
		return convertToGauge(shard.Healthy)
	}},
	{"tolerated_node_failures", "Further voters that may fail at once without stopping writes.", func(shard adminapi.ShardStatus) float64 {
		return maskUnknown(float64(shard.Tolerance.NodeCount), shard.Tolerance.Unknown)
	}},
	{"tolerates_zone_failure", "1 if any one zone may fail without stopping writes.", func(shard adminapi.ShardStatus) float64 {
		return maskUnknown(convertToGauge(shard.Tolerance.Zone), shard.Tolerance.Unknown)
	}},
	{"tolerates_region_failure", "1 if any one region may fail without stopping or losing writes.", func(shard adminapi.ShardStatus) float64 {
		return maskUnknown(convertToGauge(shard.RegionLoss != nil && shard.RegionLoss.Survives), shard.RegionLoss != nil && shard.RegionLoss.Unknown)
	}},
	{"region_loss_seconds", "Span of the writes that only the primary's region holds: +Inf for all, and NaN without a primary.", func(shard adminapi.ShardStatus) float64 {
		switch {
		case shard.RegionLoss == nil:
			return math.NaN()
		case shard.RegionLoss.Loses == adminapi.LossEverything:
			return math.Inf(1)
		}
		return float64(shard.RegionLoss.LossMs) / 1000
	}},
	{"paused", "1 while an operator has paused failover and tree repair.", func(shard adminapi.ShardStatus) float64 {
		return convertToGauge(shard.Paused)
	}},
	{"slots", "Slots that the shard owns.", func(shard adminapi.ShardStatus) float64 {
		return float64(shard.Slots.Count())
	}},
	{"epoch", "Epoch of the primary.", func(shard adminapi.ShardStatus) float64 {
		return float64(shard.Epoch)
	}},
	{"format_version", "Active format version.", func(shard adminapi.ShardStatus) float64 {
		return float64(shard.FormatVersion)
	}},
	{"ack_set_size", "Members of the ack set. It is current only while the shard is writable.", func(shard adminapi.ShardStatus) float64 {
		return float64(len(shard.AckSet))
	}},
	{"running_replacements", "Spare nodes that are taking over from unreachable nodes.", func(shard adminapi.ShardStatus) (count float64) {
		for _, replacement := range shard.Replacements {
			count += convertToGauge(replacement.Spare != "")
		}
		return count
	}},
	{"blocked_replacements", "Unreachable nodes whose automatic replacement cannot start.", func(shard adminapi.ShardStatus) (count float64) {
		for _, replacement := range shard.Replacements {
			count += convertToGauge(replacement.State == adminapi.ReplacementBlocked)
		}
		return count
	}},
	{"unreachable_nodes", "Nodes that are not drained and do not answer.", func(shard adminapi.ShardStatus) (count float64) {
		for _, node := range shard.Nodes {
			count += convertToGauge(!node.Drained && node.State == adminapi.StateUnreachable)
		}
		return count
	}},
}

type metrics struct {
	handler        http.Handler
	shardGauges    []*prometheus.GaugeVec
	storeReachable prometheus.Gauge
	// These two have no labels, and no value with an external store.
	storeNodeTolerance, storeZoneTolerance *prometheus.GaugeVec
	pollDuration                           prometheus.Histogram
	treeRepairs, primaryMoves              prometheus.Counter
	operations, replacements               *prometheus.CounterVec
	splitEvents                            *prometheus.CounterVec
	splits                                 *prometheus.GaugeVec
	spareNodes                             *prometheus.GaugeVec
}

func newMetrics(c *controller) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("cascade_controller_", registry))
	m := &metrics{
		// The default registry holds the metrics of etcd, the Go runtime and the process.
		handler: promhttp.HandlerFor(prometheus.Gatherers{registry, prometheus.DefaultGatherer}, promhttp.HandlerOpts{}),
		storeReachable: factory.NewGauge(prometheus.GaugeOpts{
			Name: "store_reachable", Help: "1 if the last read of the store succeeded.",
		}),
		storeNodeTolerance: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "store_tolerated_node_failures", Help: "Further controllers that may fail without the store losing its quorum.",
		}, nil),
		storeZoneTolerance: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "store_tolerates_zone_failure", Help: "1 if any one zone may fail without the store losing its quorum.",
		}, nil),
		pollDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "poll_duration_seconds", Help: "Time to read the store and poll every node.",
		}),
		treeRepairs: factory.NewCounter(prometheus.CounterOpts{
			Name: "tree_repairs_total", Help: "Automatic changes of a shard's tree.",
		}),
		primaryMoves: factory.NewCounter(prometheus.CounterOpts{
			Name: "primary_rebalances_total", Help: "Automatic switchovers that evened out the primaries, or ended a canceled replacement.",
		}),
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "operations_total", Help: "Operations that this controller finished or refused.",
		}, []string{"kind", "outcome"}),
		replacements: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "replacement_events_total", Help: "Automatic replacements that this controller started, finished or canceled.",
		}, []string{"kind"}),
		splitEvents: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "split_events_total", Help: "Splits that this controller started, forked or canceled.",
		}, []string{"kind"}),
		splits:     factory.NewGaugeVec(prometheus.GaugeOpts{Name: "splits", Help: "Unfinished splits, and canceled ones that still have spare nodes."}, []string{"phase"}),
		spareNodes: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "spare_nodes", Help: "Spare nodes of the cluster file."}, []string{"zone", "state"}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "is_leader", Help: "1 if this controller repairs trees and runs operations."},
		func() float64 { return convertToGauge(c.election.isLeader()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "running_operations", Help: "Operations that have not finished."}, func() float64 {
		running, _ := c.operations.listRunning()
		return float64(len(running))
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "build_info", Help: "1, labelled with the controller's version.", ConstLabels: prometheus.Labels{"version": release.GetVersion()},
	}).Set(1)
	if _, hasTLS := c.Network.GetExpiry(); hasTLS {
		getExpiry := func() network.Expiry { expiry, _ := c.Network.GetExpiry(); return expiry }
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "certificate_expiry_timestamp_seconds", Help: "End of the validity of the controller's certificate."},
			func() float64 { return float64(getExpiry().Certificate.Unix()) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "authority_expiry_timestamp_seconds", Help: "End of the validity of the authority that issued it."},
			func() float64 { return float64(getExpiry().Authority.Unix()) })
	}
	for _, metric := range shardMetrics {
		options := prometheus.GaugeOpts{Name: "shard_" + metric.name, Help: metric.help}
		m.shardGauges = append(m.shardGauges, factory.NewGaugeVec(options, []string{"shard"}))
	}
	return m
}

func (m *metrics) recordPoll(status adminapi.Status, duration time.Duration) {
	m.pollDuration.Observe(duration.Seconds())
	m.storeReachable.Set(convertToGauge(status.Store.Reachable))
	if tolerance := status.Store.Tolerance; tolerance != nil {
		m.storeNodeTolerance.WithLabelValues().Set(float64(tolerance.NodeCount))
		m.storeZoneTolerance.WithLabelValues().Set(convertToGauge(tolerance.Zone))
	}
	splitCounts := map[topology.SplitPhase]float64{topology.SplitCopying: 0, topology.SplitForking: 0, topology.SplitForked: 0, topology.SplitCanceled: 0}
	for _, split := range status.Splits {
		splitCounts[split.Phase]++
	}
	for phase, count := range splitCounts {
		m.splits.WithLabelValues(string(phase)).Set(count)
	}
	spareCounts := make(map[[2]string]float64)
	for _, spare := range status.Spares {
		for _, state := range adminapi.SpareStates {
			spareCounts[[2]string{spare.Zone, string(state)}] += convertToGauge(spare.State == state)
		}
	}
	for labels, count := range spareCounts {
		m.spareNodes.WithLabelValues(labels[:]...).Set(count)
	}
	for index, metric := range shardMetrics {
		for _, shard := range status.Shards {
			m.shardGauges[index].WithLabelValues(strconv.Itoa(shard.ID)).Set(metric.getValue(shard))
		}
	}
}

func convertToGauge(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
