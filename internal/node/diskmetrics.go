package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/cascade/internal/control/nodeapi"
)

// diskMetrics counts the work of the log's scrub.
type diskMetrics struct{ scrubbedLogSize, logDamage prometheus.Counter }

// newDiskMetrics also exports report.
func newDiskMetrics(registerer prometheus.Registerer, report *diskReport) diskMetrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("cascade_node_", registerer))
	addGauge := func(name, help string, read func(nodeapi.DiskStatus) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(report.get()) })
	}
	addGauge("disk_total_bytes", "Size of the data directory's file system.",
		func(status nodeapi.DiskStatus) float64 { return float64(status.TotalBytes) })
	addGauge("disk_available_bytes", "Space that is left on the data directory's file system.",
		func(status nodeapi.DiskStatus) float64 { return float64(status.AvailableBytes) })
	addGauge("disk_space_level", "0 if the space is ok, 1 if it is low, 2 if the disk is full.",
		func(status nodeapi.DiskStatus) float64 {
			return map[nodeapi.SpaceState]float64{nodeapi.SpaceLow: 1, nodeapi.SpaceFull: 2}[status.Space]
		})
	addGauge("scrub_timestamp_seconds", "End of the last scrub that found no error, or 0.",
		func(status nodeapi.DiskStatus) float64 { return float64(max(status.ScrubbedAt.Unix(), 0)) })
	return diskMetrics{
		scrubbedLogSize: factory.NewCounter(prometheus.CounterOpts{Name: "log_scrubbed_bytes_total", Help: "Bytes of the log that scrubs have read."}),
		logDamage:       factory.NewCounter(prometheus.CounterOpts{Name: "log_damage_total", Help: "Scrubs that found the log damaged."}),
	}
}
