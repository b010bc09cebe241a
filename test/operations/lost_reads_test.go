//go:build faults

package operations

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/topology"
)

const lostKey = "lost"

// readLocally returns the first line of the reply of node id to a GET of key that it may not forward.
// A node closes its clients' connections while it restarts its replica, which gives an error reply here.
func (h *harness) readLocally(id, key string) string {
	h.Helper()
	node, err := h.Config.FindNode(id)
	h.check(err)
	connection, err := net.Dial("tcp", node.Client.Address)
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
		return "-" + err.Error()
	}
	h.check(err)
	defer connection.Close()
	h.check(connection.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = fmt.Fprintf(connection, "*1\r\n$8\r\nREADONLY\r\n*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key) // The read shows a failure.
	lines := bufio.NewScanner(connection)
	if lines.Scan(); !lines.Scan() { // The first line answers READONLY.
		if errors.Is(lines.Err(), os.ErrDeadlineExceeded) {
			h.Fatalf("node=%s sent no reply: error=%v", id, lines.Err())
		}
		return "-the connection is closed"
	}
	return lines.Text()
}

// loseWriteInForcedFailover leaves the old voters running with lostKey, cut off from the controllers and survivorIDs.
func (h *harness) loseWriteInForcedFailover(survivorIDs []string) {
	h.Helper()
	for _, id := range survivorIDs { // Each can then be healed by itself.
		h.check(h.Partition(homeVoterIDs, []string{id}))
	}
	h.writeKey(lostKey)
	h.check(h.Partition(homeVoterIDs, []string{devcluster.TargetControllers}))
	h.waitForShard(0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	h.run("force-failover 0 --accept-data-loss --confirm-stopped home")
}

func TestRolledBackFencedNodeServesNoLostWrite(t *testing.T) {
	t.Parallel()
	const relayID = "s0-relay1"
	h := startTwoRegions(t, false)
	h.run("verify")
	relay, err := h.Config.FindNode(relayID)
	h.check(err)
	diskCopy := h.TempDir()
	h.check(h.Stop(relayID))
	h.check(os.CopyFS(diskCopy, os.DirFS(relay.DataDirectory)))
	h.check(h.StartProcesses(relayID))
	h.check(h.WaitUntilHealthy(h.ctx))
	h.loseWriteInForcedFailover(eastNodeIDs)

	h.destroy(relayID)
	h.check(os.CopyFS(relay.DataDirectory, os.DirFS(diskCopy)))
	h.check(h.Heal(relayID))
	h.check(h.Partition([]string{relayID}, []string{devcluster.TargetControllers}))
	h.check(h.StartProcesses(relayID))
	h.waitForNode(relayID, "follows the old voters", func(status nodeapi.NodeStatus) bool { return status.IsCurrent() })
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(50 * time.Millisecond) { // This outlasts the node's check.
		if reply := h.readLocally(relayID, lostKey); !strings.HasPrefix(reply, "-") && reply != "$-1" {
			t.Fatalf("node=%s sent reply=%q for a lost key", relayID, reply)
		}
	}

	h.check(h.Heal())
	h.check(h.WaitUntilHealthy(h.ctx))
	if reply := h.readLocally(relayID, lostKey); reply != "$-1" {
		t.Errorf("node=%s sent reply=%q for a lost key; expected nil", relayID, reply)
	}
}

func TestAddedNodeIsRoutedOnlyOnceFenced(t *testing.T) {
	t.Parallel()
	const relayID = "s0-relay1"
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Partition([]string{relayID}, append(slices.Clone(eastNodeIDs[1:]), devcluster.TargetControllers)))
	h.loseWriteInForcedFailover(eastNodeIDs[1:])
	h.run("remove-node " + relayID)
	store := h.waitForController(h.Config.Controllers[0])
	readLayout := func() topology.Layout {
		stored, err := store.ReadShard(h.ctx, 0)
		h.check(err)
		return stored.Layout
	}
	isRouted := func() bool {
		return slices.ContainsFunc(readLayout().ListRoutedNodes(), func(node topology.NodeSpec) bool { return node.ID == relayID && !node.Drained })
	}
	h.waitForShard(0, func(adminapi.ShardStatus) bool { return readLayout().Unfenced[relayID].ID == "" })
	h.run("add-node " + relayID + " --no-wait --id addition")
	h.waitForShard(0, func(adminapi.ShardStatus) bool { return readLayout().Nodes[relayID].ID != "" })
	if isRouted() {
		t.Errorf("node=%s is in the routes, and sends reply=%q for a lost key", relayID, h.readLocally(relayID, lostKey))
	}

	h.check(h.Heal())
	h.run("operations wait addition")
	if reply := h.readLocally(relayID, lostKey); !isRouted() || reply != "$-1" {
		t.Errorf("node=%s has is_routed=%t, and sends reply=%q for a lost key; expected true and nil", relayID, isRouted(), reply)
	}
}
