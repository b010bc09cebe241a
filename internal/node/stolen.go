package node

import "github.com/prometheus/procfs"

const (
	// stolenDecay is how much of one contentionInterval's times still counts in the next.
	stolenDecay = 0.7
	// minBusyCores keeps the few wake-ups of an idle machine from counting as starvation.
	minBusyCores = 0.2
)

// stolenMeter computes election.Service.StolenPercent.
type stolenMeter struct {
	previous procfs.CPUStat
	// Both are decaying sums of seconds.
	stolen, busy float64
}

// readProcessorTimes returns zero on a system without these statistics.
func readProcessorTimes() procfs.CPUStat {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	statistics, _ := files.Stat()
	return statistics.CPUTotal
}

// observe takes the machine's totals after another contentionInterval, and returns the percentage.
func (m *stolenMeter) observe(times procfs.CPUStat) int {
	getBusy := func(t procfs.CPUStat) float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ }
	if getBusy(m.previous) > 0 {
		m.stolen = stolenDecay*m.stolen + max(times.Steal-m.previous.Steal, 0)
		m.busy = stolenDecay*m.busy + max(getBusy(times)-getBusy(m.previous), minBusyCores*contentionInterval.Seconds())
	}
	if m.previous = times; m.busy == 0 {
		return 0
	}
	return int(100 * m.stolen / m.busy)
}
