package health

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
)

func TestBudgetWarningNamesTheTimeAndTheBudget(t *testing.T) {
	nodes := make([]adminapi.NodeStatus, 3)
	if warnings := listBudgetWarnings(nodes); len(warnings) > 0 {
		t.Errorf("warnings=%q without a shortage, expected none", warnings)
	}
	nodes[1].Disk.BudgetShortage = nodeapi.BudgetShortage{SecondsLeft: 3 * 86400, RequiredBytes: 11<<30 + 1}
	nodes[2] = nodes[1]
	const expected = "3 days from now, which slows payments: set memory_budget to 12GiB"
	if warnings := listBudgetWarnings(nodes); len(warnings) != 1 || !strings.Contains(warnings[0], expected) {
		t.Errorf("warnings=%q, expected one with %q", warnings, expected)
	}
}
