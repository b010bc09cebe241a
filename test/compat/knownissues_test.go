//go:build compat

package compat

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// The tests in this file show the known issues that need a real library, and are expected to fail.

// runAfterSwitchover starts a script with the primary's address, and waits for the line that it prints once it has connected.
// After a switchover it sends the script a line, and returns its answer.
func runAfterSwitchover(t *testing.T, interpreter, path string) string {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindPause, Shard: new(0)}))
	former, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	script := exec.CommandContext(ctx, interpreter, path, former.Client.Address)
	script.Stderr = os.Stderr
	input, err := script.StdinPipe()
	requireNoError(t, err)
	output, err := script.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, script.Start())
	t.Cleanup(func() { _ = script.Wait() }) // The error is the context's signal.
	lines := bufio.NewReader(output)
	readLine := func() string {
		line, err := lines.ReadString('\n')
		requireNoError(t, err)
		return strings.TrimSpace(line)
	}
	readLine()
	switchOver(t, cluster)
	_, err = cluster.WaitForShard(ctx, 0, func(status adminapi.ShardStatus) bool { return status.Writable && status.Primary != former.ID })
	requireNoError(t, err)
	_, err = fmt.Fprintln(input)
	requireNoError(t, err)
	return readLine()
}

func TestCommandInFlightOfNodeRedisSucceedsAtSwitchover(t *testing.T) {
	result := runAfterSwitchover(t, "node", "node/in-flight.ts")
	knownissuetest.ExpectFailure(t, result == "dropped", "the commands in flight have result=%q, expected answered", result)
}

func TestRedirectedPipelineOfRedisPyTakesFewRoundTrips(t *testing.T) {
	const commandCount = 20 // COMMAND_COUNT of the script.
	roundTripCount, err := strconv.Atoi(runAfterSwitchover(t, "python", "python/redirected_pipeline.py"))
	requireNoError(t, err)
	knownissuetest.ExpectFailure(t, roundTripCount > commandCount, "command_count=%d took round_trip_count=%d, expected 2", commandCount, roundTripCount)
}

func TestRedirectedPipelineOfRedisPyKeepsItsOrderAtCrash(t *testing.T) {
	result := runAfterSwitchover(t, "python", "python/reordered_pipeline.py")
	knownissuetest.ExpectFailure(t, result == "reordered", "the pipeline has result=%q, expected ordered", result)
}
