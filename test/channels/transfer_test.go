package channels

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
)

func TestPaymentsBetweenShardsOutlastAStoppedDestination(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{ShardCount: 2, IsSecure: true})
	ann, bob, cat := h.getTag(0, 0), h.getTag(1, 0), h.getTag(0, 1)
	for _, tag := range []string{ann, bob, cat} {
		h.expect("SETNX "+tag+"account 100", "0", "1")
	}
	transfer := func(id, payee string, amount int) string {
		return fmt.Sprintf("TRANSFER %s%s %saccount %s %d MEMO rent", ann, id, ann, payee, amount)
	}
	for _, payee := range []struct{ tag, shard string }{{bob, "1:"}, {cat, "0:"}} {
		first := strings.Fields(h.expect(transfer("paid"+payee.shard, payee.tag+"account", 10), "[ok 0:", "[duplicate 0:"))
		if len(first) != 3 || !strings.HasPrefix(first[2], payee.shard) {
			t.Fatalf("reply=%q, expected a credit token of shard=%s", first, payee.shard)
		}
		h.expect(fmt.Sprintf("READAFTER %s %s GET %saccount", payee.tag, strings.TrimSuffix(first[2], "]"), payee.tag), "110")
		h.expect(transfer("paid"+payee.shard, payee.tag+"account", 10), "[duplicate "+first[1]+" "+payee.shard)
		h.expect(transfer("paid"+payee.shard, payee.tag+"account", 11), "-CONFLICT")
		h.expect(transfer("large"+payee.shard, payee.tag+"unknown", 1000), "-INSUFFICIENT")
		h.expect(transfer("refunded"+payee.shard, payee.tag+"unknown", 5), "-NOACCOUNT to_key")
		h.expect("HGET "+ann+"refunded"+payee.shard+" status", "noaccount")
		h.waitForReply("HGET "+ann+"paid"+payee.shard+" status", "ok")
	}
	h.expect("GET "+ann+"account", "80")

	h.check(h.Kill(h.listVoters(1)...))
	legs := fmt.Sprintf("ATOMIC %s %d legs DO 7 %s DO 7 %s", ann, time.Now().UnixMilli(), transfer("leg1", bob+"account", 1), transfer("leg2", cat+"account", 2))
	h.waitForReply(transfer("late", bob+"account", 20), "[pending 0:")
	h.waitForReply(transfer("lateRefund", bob+"unknown", 30), "[pending 0:")
	h.waitForReply(legs, "[pending 0:")
	h.expect("HGET "+ann+"late status", "pending")
	h.expect(transfer("beside", cat+"account", 4), "[ok", "[duplicate")
	h.expect("GET "+ann+"account", "23")
	h.expect("GET "+cat+"account", "114")

	// The source's next primary finishes the payments, without the client.
	killed := h.getPrimary(0)
	h.check(h.Kill(killed))
	h.check(h.StartProcesses(h.listVoters(1)...))
	h.waitForReply("GET "+ann+"account", "53")
	h.waitForChannels(0, isSettled)
	h.expect("GET "+bob+"account", "131")
	h.expect("GET "+cat+"account", "116")
	h.expect(transfer("late", bob+"account", 20), "[duplicate")
	h.expect(transfer("lateRefund", bob+"unknown", 30), "-NOACCOUNT to_key")
	h.expect(legs, "[ok 0:")

	feeds := h.run("changes 0") + h.run("changes 1")
	for step, expectedCount := range map[string]int{`"sent"`: 6, `"credited"`: 4, `"refunded","reason":"noaccount"`: 2} {
		if count := strings.Count(feeds, `"status":`+step); count != expectedCount {
			t.Errorf("the feeds have count=%d payments with status=%s, expected %d:\n%s", count, step, expectedCount, feeds)
		}
	}
	h.check(h.StartProcesses(killed))
	h.check(h.WaitUntilHealthy(h.ctx))
	checkStreamAuthorization(t, h)
}
