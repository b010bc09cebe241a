//go:build browser

// Package web_test drives the web page in Chromium, against a real cluster.
package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestOperatorChangesTheCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2})
	page := openPage(t, cluster.Config)
	page.waitForCount(".shards a.good", 2)
	page.click(`.shards a[href="#shard=1"]`)
	page.waitForText("#shard h2", "Shard 1")
	page.waitForCount(".node.good", 8)
	page.waitForCount(".node .ack", 5)
	page.waitForCount(".edge", 7)

	t.Log("a preview changes nothing, and a reason stays text")
	const markup = `<img src=x onerror="throw 1">`
	page.click(`[data-node="s1-reader2"] rect`)
	page.click(`#node [data-action="reparent"]`)
	page.choose("s1-reader1")
	page.waitForText("#operation-report", "s1-reader1")
	status, err := cluster.Admin.GetShardStatus(t.Context(), 1)
	if node, _ := status.FindNode("s1-reader2"); err != nil || node.PlannedParent != "s1-relay1" {
		t.Fatalf("after the preview planned_parent=%s, error %v; expected s1-relay1", node.PlannedParent, err)
	}
	page.run("type the reason", chromedp.SendKeys(chromedp.CSS("#operation-reason"), markup))
	page.applyOperation()
	page.waitForCount(`.edge[data-child="s1-reader2"][data-parent="s1-reader1"]`, 1)
	page.waitForText("#events", markup)
	page.waitForCount("main img", 0)

	t.Log("a cycle is refused and cannot be applied")
	page.click(`[data-node="s1-reader1"] rect`)
	page.waitForText("#node h3", "s1-reader1")
	page.click(`#node [data-action="reparent"]`)
	page.choose("s1-reader2")
	page.waitForText("#operation-report .notice", "s1-reader2")
	page.waitForCount("#operation-apply:disabled", 1)
	page.click("#operation-close")

	t.Log("switchover")
	successor := "s1-voter5"
	if status.Primary == successor {
		successor = "s1-voter1"
	}
	page.click(`#shard > .heading [data-action="switchover"]`)
	page.choose(successor)
	page.waitForText("#operation-report", successor)
	page.applyOperation()
	page.waitForCount(fmt.Sprintf(".node.primary[data-node=%q]", successor), 1)
	page.waitUntil(`document.querySelector("#timeline a.switchover")`)

	t.Log("drain and undrain")
	page.click(`[data-action="drain"][data-target="home-c"]`)
	page.applyOperation()
	page.waitForCount(`.node.drained[data-node="s1-voter5"]`, 1)
	page.waitForCount(".node .ack", 4)
	page.click(`#zones [data-action="undrain"]`)
	page.applyOperation()
	page.waitForCount(".node .ack", 5)

	t.Log("failures appear without a reload")
	primary, err := cluster.WaitForPrimary(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill(primary.ID))
	page.waitForCount(fmt.Sprintf(".node.bad[data-node=%q]", primary.ID), 1)
	page.waitForText("#timeline .hint", "failover of shard 1")
	requireNoError(t, cluster.Kill("c1"))
	page.waitForText("main.stale > .notice", "Cannot refresh")
}

// TestFullTopology draws all 29 nodes under load, after a few changes of primary.
func TestFullTopology(t *testing.T) {
	const shardCount = 4
	cluster := devtest.Start(t, devcluster.Options{ShardCount: shardCount, Topology: devcluster.TopologyFull})
	page := openPage(t, cluster.Config)
	options := bench.NewDevOptions(cluster)
	options.AccountCount = 1000
	payments, err := bench.Open(t.Context(), options)
	requireNoError(t, err)
	defer payments.Close()
	run, err := payments.Start(t.Context(), bench.Schedule{Rate: 100})
	requireNoError(t, err)
	defer run.Stop()
	for shard := range shardCount {
		_, err := cluster.Admin.Execute(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: &shard, Reason: "kernel upgrade"}, nil)
		requireNoError(t, err)
		page.waitUntil(fmt.Sprintf(`document.querySelector('#timeline a.switchover[href="#shard=%d"]')`, shard))
		primary, err := cluster.WaitForPrimary(t.Context(), shard)
		requireNoError(t, err)
		requireNoError(t, cluster.PowerLoss(primary.ID))
		page.waitUntil(fmt.Sprintf(`document.querySelector('#timeline a.failover[href="#shard=%d"]')`, shard))
		requireNoError(t, cluster.StartProcesses(primary.ID))
	}
	requireNoError(t, cluster.WaitUntilHealthy(t.Context()))
	page.waitForCount(".shards a.good", shardCount)
	page.waitForCount(".node.good", 29)
	page.waitForCount(".edge", 28)
	page.click(`[data-node="s0-relay1"] rect`)
	page.waitForText("#node h3", "s0-relay1")
	page.saveScreenshot("web.png")
}
