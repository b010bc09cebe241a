// Package deployment_test runs the cascade binary as its users do: the demo, a
// dev cluster, and a deployment with TLS and accounts.
package deployment_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster/devtest"
)

const (
	commandTimeout = 3 * time.Minute
	pollInterval   = 50 * time.Millisecond
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runCascade returns the command's standard output and error, interleaved.
func runCascade(t *testing.T, arguments ...string) (string, error) {
	binary := devtest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput()
	return string(output), err
}

func expectSuccess(t *testing.T, expected string, arguments ...string) string {
	t.Helper()
	output, err := runCascade(t, arguments...)
	if err != nil || !strings.Contains(output, expected) {
		t.Fatalf("cascade %v ended with %v; expected success with %q, got:\n%s", arguments, err, expected, output)
	}
	return output
}

func expectRefusal(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := runCascade(t, arguments...); err == nil || !strings.Contains(output, expected) {
		t.Errorf("cascade %v ended with %v; expected a failure with %q, got:\n%s", arguments, err, expected, output)
	}
}

// backgroundProcess is a command that runs until the test ends.
type backgroundProcess struct {
	*exec.Cmd
	logPath string
}

func startCascade(t *testing.T, arguments ...string) backgroundProcess {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer logFile.Close()
	process := backgroundProcess{exec.Command(devtest.BuildBinary(t), arguments...), logFile.Name()}
	process.Stdout, process.Stderr = logFile, logFile
	requireNoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		if t.Failed() {
			t.Logf("output of cascade %v:\n%s", arguments, process.readOutput())
		}
	})
	return process
}

func (p backgroundProcess) readOutput() string {
	output, _ := os.ReadFile(p.logPath)
	return string(output)
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(commandTimeout); !isTrue(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
