package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
)

// listBudgetWarnings returns at most one warning, because all nodes hold the same payments.
func listBudgetWarnings(nodes []adminapi.NodeStatus) []string {
	const gibibyte = 1 << 30
	for _, node := range nodes {
		shortage := node.Disk.BudgetShortage
		if shortage.RequiredBytes == 0 {
			continue
		}
		state := "have outgrown memory_budget"
		if shortage.SecondsLeft > 0 {
			state = "will outgrow memory_budget " + humanize.RelTime(time.Unix(shortage.SecondsLeft, 0), time.Unix(0, 0), "ago", "from now")
		}
		return []string{fmt.Sprintf("the key filters %s, which slows payments: set memory_budget to %dGiB for the next %d days; `payment_ids: uuidv7` ends their growth",
			state, (shortage.RequiredBytes+gibibyte-1)/gibibyte, nodeapi.BudgetDayCount)}
	}
	return nil
}
