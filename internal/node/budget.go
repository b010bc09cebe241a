package node

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
)

const (
	forecastInterval = 10 * time.Second
	// A forecast looks forecastRatio times as far ahead as it has observed, and so up to a week.
	forecastRatio = 7
)

// runBudgetForecasts reports when the filters of payment keys will outgrow memory_budget.
func (i *instance) runBudgetForecasts(ctx context.Context) error {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, forecastInterval) {
		forecast, err := i.engine.ForecastFilters(time.Now())
		if err != nil {
			i.Logger.Warn("forecast the memory budget", "error", err)
			continue
		}
		i.diskReport.update(func(status *nodeapi.DiskStatus) { status.BudgetShortage = findBudgetShortage(forecast) })
	}
	return nil
}

func findBudgetShortage(forecast storage.FilterForecast) nodeapi.BudgetShortage {
	if forecast.GetSizeAfter(forecastRatio*forecast.ObservedTime) <= forecast.Capacity {
		return nodeapi.BudgetShortage{}
	}
	return nodeapi.BudgetShortage{
		SecondsLeft:   int64(forecast.GetTimeLeft().Seconds()),
		RequiredBytes: storage.GetRequiredBudget(forecast.GetSizeAfter(nodeapi.BudgetDayCount*24*time.Hour)) + maxLogCacheSize,
	}
}
