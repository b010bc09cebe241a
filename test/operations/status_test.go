package operations

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
)

// waitForTexts waits until one result of read holds each of the expected texts.
func (h *harness) waitForTexts(read func() (string, error), expectedTexts ...string) {
	h.Helper()
	for lastOutput := ""; ; {
		output, err := read()
		if !slices.ContainsFunc(expectedTexts, func(expected string) bool { return !strings.Contains(output, expected) }) {
			return
		}
		if lastOutput = cmp.Or(output, lastOutput); !wakeup.Sleep(h.ctx, 100*time.Millisecond) {
			h.Fatalf("timed out with error=%v, expected %q in:\n%.5000s", err, expectedTexts, lastOutput)
		}
	}
}

func (h *harness) readStatus() (string, error) { return h.try("status") }

func (h *harness) readMetrics() (string, error) {
	request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, "http://"+h.Config.Controllers[2].Admin.Address+"/metrics", nil)
	h.check(err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestShardThatSurvivesNoFailureIsNotHealthy(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	h.waitForTexts(h.readStatus, "shard 0: healthy", "survives 2 voters or a zone", "store: available, survives 1 controller or a zone")
	h.waitForTexts(func() (string, error) { return h.try("events --since 1h") }, adminapi.EventFirstPrimary)
	h.run("pause 0")
	h.run("status", "shard 0: degraded", "survives NO FURTHER FAILURE", "no failover is possible: automation is paused")
	h.run("resume 0")

	h.run("drain home-a", "can be switched off", "one more failure can stop writes in 1 of its 1 shards")
	h.check(h.Kill("home-a"))
	h.run("switchover 0 --to s0-voter5")
	h.waitForTexts(h.readStatus, "shard 0: degraded", "no failover is possible: too few voters work", "store: available, survives NO FURTHER FAILURE")
	h.run("switchover 0 --to s0-voter3")
	h.waitForTexts(h.readStatus, "shard 0: degraded", "writes stop if s0-voter5 fails")
	h.waitForTexts(h.readMetrics, `shard_writable{shard="0"} 1`, `shard_healthy{shard="0"} 0`,
		`shard_tolerated_node_failures{shard="0"} 0`, "store_tolerated_node_failures 0")
	h.run("status")
}

func TestDrainKeepsStoreQuorum(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	h.check(h.Kill("c3"))
	h.expectRefusal("drain home-a", "the store would lose its quorum without target=home-a, because controllers=[c3] are down")
	h.waitForTexts(h.readStatus, "warning: controller c3 is not ready", "store: available, survives NO FURTHER FAILURE", "shard 0: healthy")
	h.run("drain home-c", "can be switched off")
	h.waitForTexts(h.readStatus, "survives 1 voter but not zone home-a or home-b")
}

func TestStatusFollowsVotersWithoutStore(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	before := h.getShard(0)
	h.check(h.Kill("c2", "c3"))
	h.check(h.Kill(before.Primary))
	hasFailedOver := func(status adminapi.ShardStatus) bool {
		return status.Writable && status.Primary != before.Primary && status.Epoch > before.Epoch
	}
	h.waitForShard(0, func(status adminapi.ShardStatus) bool {
		return hasFailedOver(status) && status.Tolerance.NodeCount == 1
	})

	t.Log("a controller that has never read the store reports the same primary, and knows no tolerance")
	h.check(h.Kill("c1"))
	h.check(h.StartProcesses("c1"))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return hasFailedOver(status) && status.Tolerance.Unknown })
	h.run("status", "store: UNAVAILABLE", "survives unknown", "shard 0: degraded", before.Primary+" is unreachable")
}

func TestLostFailoverEventIsMarked(t *testing.T) {
	h := startHarness(t, devcluster.Options{})
	readEvents := func() (string, error) { return h.try("events") }
	h.waitForTexts(readEvents, adminapi.EventFirstPrimary)
	h.check(h.Kill("s0-reader1"))
	h.waitForTexts(readEvents, adminapi.EventNodeUnreachable) // By now the leader has stored the audited epoch.

	before := h.getShard(0)
	h.check(h.Kill("c2", "c3"))
	h.check(h.Kill(before.Primary))
	after := h.waitForShard(0, func(status adminapi.ShardStatus) bool { return status.Writable && status.Epoch > before.Epoch })
	h.check(h.Kill("c1", after.Primary)) // Only these two hold the event.
	h.check(h.StartProcesses("c1", "c2", "c3", before.Primary, after.Primary))
	h.waitForTexts(readEvents, adminapi.EventUnrecordedPrimary, fmt.Sprint(after.Epoch))
}
