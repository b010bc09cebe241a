package controller

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/release"
	"example.com/cascade/internal/control/planner"
)

// shardMetric is a gauge with one value for each shard, set after each poll of the fleet.
type shardMetric struct {
	name, help string
	getValue   func(planner.Shard) float64
}

var shardMetrics = []shardMetric{
	{"writable", "1 if the primary answers and can meet the rule.", func(shard planner.Shard) float64 {
		return convertToGauge(shard.IsWritable())
	}},
	{"healthy", "1 if the shard's status has no warning.", func(shard planner.Shard) float64 {
		return convertToGauge(len(planner.ListWarnings(shard)) == 0)
	}},
	{"paused", "1 while an operator has paused failover and tree repair.", func(shard planner.Shard) float64 {
		return convertToGauge(shard.Layout.Paused)
	}},
	{"epoch", "Epoch of the published primary.", func(shard planner.Shard) float64 {
		return float64(shard.Record.PrimaryEpoch)
	}},
	{"format_version", "Active format version.", func(shard planner.Shard) float64 {
		return float64(shard.GetFormatVersion())
	}},
	{"ack_set_size", "Members of the published ack set.", func(shard planner.Shard) float64 {
		return float64(len(shard.Record.AckSet))
	}},
	{"unreachable_nodes", "Nodes that are not drained and do not answer.", func(shard planner.Shard) (count float64) {
		for id, node := range shard.Layout.Nodes {
			count += convertToGauge(!node.Drained && !shard.Health[id].Reachable)
		}
		return count
	}},
}

type metrics struct {
	handler        http.Handler
	shardGauges    []*prometheus.GaugeVec
	storeReachable prometheus.Gauge
	pollDuration   prometheus.Histogram
	treeRepairs    prometheus.Counter
	operations     *prometheus.CounterVec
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
		pollDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "poll_duration_seconds", Help: "Time to read the store and poll every node.",
		}),
		treeRepairs: factory.NewCounter(prometheus.CounterOpts{
			Name: "tree_repairs_total", Help: "Automatic changes of a shard's tree.",
		}),
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "operations_total", Help: "Operations that this controller finished or refused.",
		}, []string{"kind", "outcome"}),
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

func (m *metrics) recordStoreRead(err error) {
	m.storeReachable.Set(convertToGauge(err == nil))
}

func (m *metrics) recordPoll(shards []planner.Shard, duration time.Duration) {
	m.pollDuration.Observe(duration.Seconds())
	for index, metric := range shardMetrics {
		for _, shard := range shards {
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
