//go:build browser

package web_test

import (
	"fmt"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestFaultsAreNeverShownAsHealthy(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	page := openPage(t, cluster.Config)
	page.waitForText("#weakest", "survives 2 voters or a zone")
	page.waitForText("#store", "survives 1 controller or a zone")

	t.Log("a disconnected reader shows its lag, and a dead zone its silence")
	requireNoError(t, cluster.Partition([]string{"s0-reader1"}, []string{devcluster.TargetNodes}))
	page.waitUntil(`/connecting · [0-9.]+ s/.test(document.querySelector('.node.warning[data-node="s0-reader1"]')?.textContent)`)
	page.waitForText(`#zones [data-name="east-a"]`, "2 / 3")
	requireNoError(t, cluster.Kill("east-a"))
	page.waitForText(`#zones [data-name="east-a"]`, "0 / 3at least")
	page.waitForText("#fleet .totals", "Largest lagat least")

	t.Log("data is marked as outdated before its refresh times out")
	requireNoError(t, cluster.Pause("c1"))
	page.waitForText("main.stale > .notice", "has not answered yet")
	page.saveScreenshot("outdated.png")
	requireNoError(t, cluster.Resume("c1"))

	t.Log("without the store, history is unknown and a failover still shows")
	requireNoError(t, cluster.Kill("c2"))
	page.waitForText("#store", "survives no further failure")
	page.waitForText("#controllers .bad", "c2 not ready")
	primary, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill("c3"))
	page.waitForText("#store", "unavailable")
	page.waitForText("#timeline .badge.failover", "failovers: unknown")
	requireNoError(t, cluster.Kill(primary.ID))
	page.waitForCount(fmt.Sprintf("main:not(.stale) .node.primary.good:not([data-node=%q])", primary.ID), 1)
	page.waitUntil(`!/rpc error|dial tcp|http:/.test(document.body.innerText)`)
	page.saveScreenshot("no-store.png")
}

func TestIsolatedControllerClaimsNoOutage(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	page := openPage(t, cluster.Config)
	page.waitForCount(".shards a.good", 1)
	requireNoError(t, cluster.Partition([]string{"c1"}, []string{devcluster.TargetNodes, "c2", "c3"}))
	page.waitForText("#store", "unavailable from c1")
	page.waitForText("#fleet .totals", "Shards writableunknown")
	page.waitForText("#attention", "cannot tell whether writes commit")
	page.waitForText("#shard .facts", "last known primary")
	page.waitUntil(`!/writes are refused|not writable|at least|rpc error/.test(document.body.innerText)`)
	page.saveScreenshot("isolated.png")
}
