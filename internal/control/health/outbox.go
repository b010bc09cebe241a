package health

import (
	"fmt"

	"example.com/cascade/internal/model/channel"
)

// maxChannelDelayMs outlasts any failover of a destination.
const maxChannelDelayMs = 5000

// listOutboxWarnings leaves out a channel that is only unconfirmed, because its destination's own status says why.
func listOutboxWarnings(report channel.Report) (warnings []string) {
	for _, status := range report.Channels {
		if status.Stop.NeedsRepair() {
			warnings = append(warnings, fmt.Sprintf("payments to shard %d are refused: the channel is stopped with reason=%s; run `cascade reconcile`", status.Destination, status.Stop))
		} else if status.DelayMs > maxChannelDelayMs {
			warning := fmt.Sprintf("payment_count=%d payments wait for shard %d, which has decided none for %d s", status.BacklogCount, status.Destination, status.DelayMs/1000)
			if status.Refusal != "" {
				warning += fmt.Sprintf("; its last answer was %.200q", status.Refusal)
			}
			warnings = append(warnings, warning)
		}
		if status.IsDiskFull {
			warnings = append(warnings, fmt.Sprintf("payments to shard %d are refused: its disk is almost full", status.Destination))
		}
		if status.SettlementDelayMs > maxChannelDelayMs && !status.Stop.NeedsRepair() {
			warnings = append(warnings, fmt.Sprintf("unsettled_count=%d entries that shard %d has decided wait for their settlement, and none has had it for %d s; the primary's log has the cause",
				status.UnsettledCount, status.Destination, status.SettlementDelayMs/1000))
		}
	}
	if report.BlockedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("blocked_count=%d refunds or promised credits wait for an account that is no balance, or would overflow; CASCADE.CHANNELS names them", report.BlockedCount))
	}
	return warnings
}
