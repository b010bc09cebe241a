package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestRollingRestartStopsAtFirstFailedStep(t *testing.T) {
	h := startHarness(t, devcluster.Options{HasNoDelay: true})
	finishPayments := h.startPayments()
	scriptPath, callsPath := filepath.Join(t.TempDir(), "restart"), filepath.Join(t.TempDir(), "calls")
	buildFault := func(action string) string {
		return fmt.Sprintf("%q dev fault --dir %q %s $CASCADE_IDS\n", devtest.BuildBinary(t), h.Directory, action)
	}
	setScript := func(body string) {
		h.check(os.WriteFile(callsPath, nil, 0o600))
		h.check(os.WriteFile(scriptPath, fmt.Appendf(nil, "echo $CASCADE_HOST >>%q\n%s", callsPath, body), 0o600))
	}
	expectCalls := func(expected string) {
		t.Helper()
		if actual, err := os.ReadFile(callsPath); string(actual) != expected || err != nil {
			t.Errorf("the command ran for hosts=%q with error %v, expected %q", actual, err, expected)
		}
	}
	host := h.getNode(0, "s0-voter4").Host
	commandLine := "rolling-restart --only node --from " + host + " --exec sh<" + scriptPath

	for _, failure := range []struct{ script, expectedReason string }{
		{"exit 7", "run the command: exit status 7"},
		{"true", "node=s0-voter4 has not restarted"},
		{buildFault("stop"), "node=s0-voter4 has state=unreachable"},
	} {
		setScript(failure.script)
		h.expectRefusal(commandLine+" --timeout 5s", failure.expectedReason)
		h.expectRefusal(commandLine, "nothing was restarted")
		expectCalls(host + "\n")
		h.check(h.StartProcesses(host))
		h.run("undrain " + host)
	}
	setScript(buildFault("stop") + buildFault("start"))
	h.expectRefusal("rolling-restart --dry-run --from unknown", `name="unknown"`)
	h.run(commandLine+" --dry-run", "would restart node s0-voter4")
	h.run(commandLine, "restarted node s0-voter5")
	expectCalls(host + "\n" + h.getNode(0, "s0-voter5").Host + "\n")
	finishPayments()
}

func TestRollingRestartSkipsADeadReader(t *testing.T) {
	h := startHarness(t, devcluster.Options{HasNoDelay: true})
	scriptPath := filepath.Join(t.TempDir(), "restart")
	script := fmt.Appendf(nil, "for action in stop start; do %q dev fault --dir %q $action $CASCADE_IDS; done", devtest.BuildBinary(t), h.Directory)
	h.check(os.WriteFile(scriptPath, script, 0o600))
	h.check(h.Kill("s0-reader1"))
	h.run("rolling-restart --only node --exec sh<"+scriptPath, "restarted node s0-voter1", "warning: skipped s0-reader1")
}
