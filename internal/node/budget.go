package node

import (
	"context"
	"math"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/outbox"
)

const (
	forecastInterval = 10 * time.Second
	// A forecast looks forecastRatio times as far ahead as it has observed, and so up to a week.
	forecastRatio = 7

	maxHeapReserve = 1 << 30
)

// getHeapReserve returns the part of budget that storage leaves to the program and to the Go heap,
// which holds the log's tail, the overlay and the clients' buffers, and as much garbage again.
func getHeapReserve(budget int64) int64 { return min(budget/4, maxHeapReserve) }

func getLogTailSize(budget int64) int64 { return min(budget/16, 64<<20) }

// getOutboxSize returns outbox.Options.MemoryBudget, which is a part of the heap's reserve.
func getOutboxSize(budget int64) int { return int(min(budget/128, outbox.DefaultMemoryBudget)) }

// memoryLimits holds sizes in bytes, or math.MaxInt64 for no limit.
type memoryLimits struct{ machine, controlGroup int64 }

func readMemoryLimits() memoryLimits {
	limits := memoryLimits{readMachineMemorySize(procfs.DefaultMountPoint), math.MaxInt64}
	if size, err := memlimit.FromCgroup(); err == nil {
		limits.controlGroup = int64(min(size, math.MaxInt64))
	}
	return limits
}

// readMachineMemorySize returns no limit if procPath does not tell the size.
func readMachineMemorySize(procPath string) int64 {
	proc, _ := procfs.NewFS(procPath) // Meminfo then fails too.
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
		return int64(*memory.MemTotalBytes)
	}
	return math.MaxInt64
}

// getMemoryBudget lowers memory_budget if the nodes of this host would otherwise leave less than an eighth of the machine
// or their container to the kernel and its page cache. A node cannot see which of them will join its container later.
func (h *Host) getMemoryBudget(limits memoryLimits) int64 {
	nodeCount := int64(1)
	for _, other := range h.Cluster.ListNodeProcesses() {
		if other.Host == h.spec.Host && other.ID != h.NodeID {
			nodeCount++
		}
	}
	if !h.HasOwnMemoryLimit {
		limits.controlGroup /= nodeCount
	}
	budget, limit := h.Cluster.Settings.MemoryBudget, config.Size(min(limits.machine/nodeCount, limits.controlGroup)/8*7)
	if limit < budget {
		h.Logger.Warn("this host or container cannot give each of its nodes memory_budget; using less", "memory_budget", budget, "node_count", nodeCount, "limit", limit)
		if limits.controlGroup < limits.machine/nodeCount && nodeCount > 1 && !h.HasOwnMemoryLimit {
			h.Logger.Warn("if no other node runs in this container, start the node with --own-memory-limit")
		}
	}
	return int64(min(budget, limit))
}

// runBudgetForecasts reports when the filters of payment keys will outgrow memory_budget.
func (r *ReplicaRuntime) runBudgetForecasts(ctx context.Context) error {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, forecastInterval) {
		forecast, err := r.engine.ForecastFilters(time.Now())
		if err != nil {
			r.host.Logger.Warn("forecast the memory budget", "error", err)
			continue
		}
		r.host.diskReport.update(func(status *nodeapi.DiskStatus) { status.BudgetShortage = findBudgetShortage(forecast) })
	}
	return nil
}

func findBudgetShortage(forecast storage.FilterForecast) nodeapi.BudgetShortage {
	if forecast.GetSizeAfter(forecastRatio*forecast.ObservedTime) <= forecast.Capacity {
		return nodeapi.BudgetShortage{}
	}
	return nodeapi.BudgetShortage{
		SecondsLeft:   int64(forecast.GetTimeLeft().Seconds()),
		RequiredBytes: storage.GetRequiredBudget(forecast.GetSizeAfter(nodeapi.BudgetDayCount*24*time.Hour)) + maxHeapReserve,
	}
}
