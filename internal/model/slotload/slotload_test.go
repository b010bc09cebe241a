package slotload

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/hashslot"
)

func computeSlot(tag string) int { return hashslot.Compute([]byte(tag)) }

// measure returns the report of what record passes to a meter that does not own the slot of "foreign".
func measure(t *testing.T, record func(*Meter)) (report Report) {
	synctest.Test(t, func(*testing.T) {
		var meter Meter
		meter.RecordKeys([]byte("before"))
		reports := make(chan Report)
		go func() {
			reports <- meter.Measure(time.Second, func(slot int) bool { return slot != computeSlot("foreign") })
		}()
		synctest.Wait()
		record(&meter)
		report = <-reports
	})
	return report
}

func TestMeterCountsPayerAndPayeeOnce(t *testing.T) {
	longTag := strings.Repeat("x", 2*MaxTagSize)
	report := measure(t, func(meter *Meter) {
		for range 2 {
			meter.RecordKeys([]byte("{a}:payment"), []byte("{a}:from"), []byte("{a}:to"))
			meter.RecordKeys([]byte("{a}:payment"), []byte("{a}:from"), []byte("{\xff}:to"))
		}
		meter.RecordKeys([]byte(longTag), []byte("{foreign}:to"))
	})
	slots := []SlotLoad{{computeSlot("a"), 4}, {computeSlot("\xff"), 2}, {computeSlot(longTag), 1}}
	expected := Report{1000, 7, slots, []TagLoad{{"a", slots[0]}, {"\uFFFD", slots[1]}, {longTag[:MaxTagSize], slots[2]}}}
	if !reflect.DeepEqual(report, expected) {
		t.Fatalf("report=%+v, expected %+v", report, expected)
	}
}

func TestMeterFindsHotTagAmongManyOthers(t *testing.T) {
	const requestCount, hotCount = 200_000, 40_000
	report := measure(t, func(meter *Meter) {
		for index := range requestCount - hotCount {
			meter.RecordKeys(fmt.Appendf(nil, "{customer%d}", index))
		}
		for range hotCount { // They come last, so a sample of only the first requests misses them.
			meter.RecordKeys([]byte("{hot}"))
		}
	})
	// The lower bound is 11 standard deviations away.
	if tags := report.Tags; len(tags) != 1 || tags[0].Tag != "hot" || tags[0].RequestCount < hotCount*3/4 || tags[0].RequestCount > report.Slots[0].RequestCount {
		t.Fatalf("tags=%+v, expected only hot with about request_count=%d", tags, hotCount)
	}
}

func TestFindHalf(t *testing.T) {
	var slots []int
	for slot := 1000; slot < 2000; slot++ {
		slots = append(slots, slot)
	}
	for name, test := range map[string]struct {
		loads    []SlotLoad
		expected int
	}{
		"idle":                   {nil, 1500},
		"only foreign load":      {[]SlotLoad{{5, 100_000}}, 1500},
		"two books on each side": {[]SlotLoad{{1100, 9000}, {1200, 9000}, {1700, 9000}, {1900, 9000}}, 1500},
		"four books at the end":  {[]SlotLoad{{1900, 9000}, {1910, 9000}, {1920, 9000}, {1930, 9000}}, 1911},
		"only the last slot":     {[]SlotLoad{{1999, 9000}}, 1999},
	} {
		if first := slots[(Report{Slots: test.loads}).FindHalf(slots)]; first != test.expected {
			t.Errorf("%s: the second half starts at slot=%d, expected %d", name, first, test.expected)
		}
	}
}

func BenchmarkRecordKeys(b *testing.B) {
	keys := [][]byte{[]byte("{book7}:payment:0123456789"), []byte("{book7}:account:1"), []byte("{book7}:account:2")}
	for name, current := range map[string]*window{"idle": nil, "measuring": {isOwned: func(int) bool { return true }}} {
		b.Run(name, func(b *testing.B) {
			var meter Meter
			for meter.window.Store(current); b.Loop(); {
				meter.RecordKeys(keys...)
			}
		})
	}
}
