package snapshot

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacedStreamsTogetherIdleInProportionToTheirSyncs(t *testing.T) {
	for syncTime, expected := range map[time.Duration]time.Duration{time.Millisecond: 11 * time.Millisecond, time.Second: time.Second + maxIdleTime} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := newDiskPacer(), time.Now()
			var streams sync.WaitGroup
			for range 3 {
				streams.Go(func() { _ = pacer.runSync(func() error { time.Sleep(syncTime); return nil }) })
			}
			if streams.Wait(); time.Since(startedAt) != 3*expected {
				t.Errorf("three syncs of duration=%v took %v, expected %v each", syncTime, time.Since(startedAt), expected)
			}
		})
	}
}
