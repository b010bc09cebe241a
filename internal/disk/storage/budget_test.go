package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestForecastPredictsTheSizeOfTheFilters(t *testing.T) {
	const paymentsPerFlush, flushInterval = 1000, 6 * time.Hour
	engine, load, now := openEngine(t, newPaymentOptions(vfs.NewMem())), newWorkload(0, 0), time.Now()
	forecastAfterTwoDays := func() FilterForecast {
		for range 48 * time.Hour / flushInterval {
			now = now.Add(flushInterval)
			load.applyPayments(t, engine, int(load.position.Sequence), int(load.position.Sequence)+paymentsPerFlush, now)
			waitUntilCompacted(t, engine)
		}
		forecast, err := engine.ForecastFilters(now)
		requireNoError(t, err)
		return forecast
	}
	predicted, actual := forecastAfterTwoDays().GetSizeAfter(48*time.Hour), forecastAfterTwoDays().Size
	if predicted < actual*97/100 || predicted > actual*103/100 {
		t.Errorf("predicted_size=%d, expected about %d", predicted, actual)
	}
	requireNoError(t, engine.Close())
}
