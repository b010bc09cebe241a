package operations

import (
	"maps"
	"slices"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
)

// TestRollingRestart follows the procedure of docs/operations.md over every
// host, controllers included.
func TestRollingRestart(t *testing.T) {
	h := startHarness(t, devcluster.Options{HasNoDelay: true})
	before, err := h.ListProcesses()
	h.check(err)
	finishPayments := h.startPayments()

	hasNodes := make(map[string]bool)
	for _, node := range h.Config.Nodes {
		hasNodes[node.Host] = true
	}
	for _, host := range slices.Sorted(maps.Keys(hasNodes)) {
		h.run("drain "+host, "can be switched off")
		h.check(h.Stop(host))
		h.check(h.StartProcesses(host))
		h.run("undrain " + host)
	}
	for _, controller := range h.Config.Controllers {
		h.check(h.Stop(controller.ID))
		h.run("switchover 0") // Two controllers are enough.
		h.check(h.StartProcesses(controller.ID))
		h.waitForController(controller)
	}

	h.run("verify", "all 8 replicas match")
	finishPayments()
	for _, old := range before {
		if process, err := h.GetProcess(old.ID); err != nil || process.State != devcluster.StateRunning || process.PID == old.PID {
			t.Errorf("process=%+v, %v; expected it to have been restarted", process, err)
		}
	}
}
