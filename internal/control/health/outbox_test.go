package health

import (
	"strings"
	"testing"

	"example.com/cascade/internal/model/channel"
)

func TestChannelThatDoesNotFinishItsPaymentsHasAWarning(t *testing.T) {
	for expected, status := range map[string]channel.Status{
		"unsettled_count=3 entries that shard 1 has decided": {Destination: 1, UnsettledCount: 3, SettlementDelayMs: 6000},
		`its last answer was "reason=overload"`:              {Destination: 1, BacklogCount: 3, DelayMs: 6000, Refusal: "reason=overload"},
		"payments to shard 1 are refused: its disk":          {Destination: 1, IsDiskFull: true},
	} {
		if warnings := listOutboxWarnings(channel.Report{Channels: []channel.Status{status}}); len(warnings) != 1 || !strings.Contains(warnings[0], expected) {
			t.Errorf("status=%+v has warnings=%q, expected %q", status, warnings, expected)
		}
	}
	brief := channel.Status{Destination: 1, BacklogCount: 3, DelayMs: 2000, UnsettledCount: 3, SettlementDelayMs: 2000, Refusal: "reason=no_primary"}
	if warnings := listOutboxWarnings(channel.Report{Channels: []channel.Status{brief}}); len(warnings) > 0 {
		t.Errorf("a failover has warnings=%q", warnings)
	}
}
