package deployment_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

func startDev(t *testing.T, directory string) backgroundProcess {
	dev := startCascade(t, "dev", "--dir", directory)
	waitUntil(t, "cascade dev prints ready", func() bool { return strings.Contains(dev.readOutput(), "\nready\n") })
	return dev
}

func readShardStatus(t *testing.T, directory string) adminapi.ShardStatus {
	var status adminapi.Status
	requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, "", "status", "--dir", directory, "--json")), &status))
	return status.Shards[0]
}

// hasExited also accepts a zombie, as a container's first process may never reap orphans.
func hasExited(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return syscall.Kill(pid, 0) != nil || strings.Contains(string(status), "zombie")
}

// TestDemoThenDev follows the README, and then the demo's own suggestions.
func TestDemoThenDev(t *testing.T) {
	directory := t.TempDir()
	output := expectSuccess(t, "16 replicas verified", "demo", "--dir", directory, "--rate", "200")
	for _, expected := range []string{"write gap: ", " 0 failed", "{alice} with balance 30", "dev --dir " + directory} {
		if !strings.Contains(output, expected) {
			t.Errorf("the demo printed no %q:\n%s", expected, output)
		}
	}
	expectRefusal(t, "no dev cluster is running", "dev", "fault", "--dir", directory, "kill", "primary")

	dev := startDev(t, directory)
	before := readShardStatus(t, directory)
	if primary, _ := before.FindNode(before.Primary); primary.GTIDSet.Last().Sequence < 100 || primary.GTIDSet.EpochAt(1) == before.Epoch {
		t.Errorf("restarted at epoch=%d gtid_set=%s; expected the demo's history", before.Epoch, primary.GTIDSet)
	}
	expectSuccess(t, "link: s0-relay1", "dev", "fault", "--dir", directory, "link", "east", "--delay", "5ms", "--bandwidth", "1MB")
	expectSuccess(t, "pause: s0-", "dev", "fault", "--dir", directory, "pause", "primary:0")
	expectRefusal(t, `unknown target="nowhere"`, "dev", "fault", "--dir", directory, "kill", "nowhere")

	requireNoError(t, dev.Process.Kill())
	for _, node := range before.Nodes {
		waitUntil(t, node.ID+" dies with its supervisor", func() bool { return hasExited(node.PID) })
	}
}
