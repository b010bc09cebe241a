//go:build faults

package operations

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
)

// The tests in this file show the README's known issues, and are expected to fail.

// waitForLocalRead returns the first result of readLocally that is no refusal.
func (h *harness) waitForLocalRead(id, key string) (reply string) {
	h.Helper()
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		reply = h.readLocally(id, key)
		return !strings.HasPrefix(reply, "-")
	})
	return reply
}

// tryWriteOnNode follows no redirect, and reports whether node id has acknowledged a write of key.
func (h *harness) tryWriteOnNode(id, key string) bool {
	h.Helper()
	node, err := h.Config.FindNode(id)
	h.check(err)
	connection, err := redis.DialContext(h.ctx, "tcp", node.Client.Address, redis.DialReadTimeout(time.Minute))
	h.check(err)
	defer connection.Close()
	_, err = connection.Do("SET", key, "value")
	return err == nil
}

func TestRelayOfIsolatedVotersServesNoLostWrite(t *testing.T) {
	t.Parallel()
	relayID, survivorIDs := eastNodeIDs[0], eastNodeIDs[1:]
	h := startTwoRegions(t, false)
	h.run("verify")
	h.check(h.Partition([]string{relayID}, append(slices.Clone(survivorIDs), devcluster.TargetControllers)))
	h.loseWriteInForcedFailover(survivorIDs)
	if reply := h.waitForLocalRead(survivorIDs[0], lostKey); reply != "$-1" {
		t.Fatalf("a survivor sent reply=%q, expected that the key is lost", reply)
	}
	reply := h.waitForLocalRead(relayID, lostKey)
	knownissuetest.ExpectFailure(t, reply == "$5", "the relay sent reply=%q for a lost key, expected nil", reply)
}

// TestForcedFailoversFromTwoStoresLeaveOnePrimary shows that the earlier side is fenced once the partition heals.
func TestEarlierSideAcknowledgesNothingAfterRecoveryFromSecondStore(t *testing.T) {
	t.Parallel()
	earlierIDs, laterIDs := []string{"s0-relay1", "s0-reader2"}, []string{"s0-reader1", "s0-reader3"}
	h := startAfterTwoRecoveries(t, earlierIDs, laterIDs)
	h.waitForShard(0, func(adminapi.ShardStatus) bool {
		return slices.ContainsFunc(earlierIDs, func(id string) bool { return h.tryWriteOnNode(id, lostKey) })
	})
	reply := h.waitForLocalRead(laterIDs[0], lostKey)
	knownissuetest.ExpectFailure(t, reply == "$-1", "the later side sent reply=%q for an acknowledged write", reply)
}
