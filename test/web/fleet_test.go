//go:build browser

package web_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/controller"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/nodeapi/nodetest"
	"example.com/cascade/internal/control/web"
	"example.com/cascade/internal/model/config"
)

// startFleet runs a real controller and store on shardCount shards of 29 simulated nodes.
func startFleet(t *testing.T, shardCount int) (*config.Cluster, *nodetest.Fleet, *adminapi.Client) {
	cluster := storetest.NewCluster(t, 1)
	cluster.ShardCount = shardCount
	for shard := range shardCount {
		nodetest.AddShard(cluster, shard, []string{"east", "west"}, 10)
	}
	storeCluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, storeCluster, 0)
	cluster.ExternalStore = storeCluster.ListStoreAddresses()
	fleet := nodetest.Start(t.Context(), t, cluster, storetest.Connect(t, cluster, nil))
	connections, err := network.New(network.Options{Dial: fleet.Dial})
	requireNoError(t, err)
	result := make(chan error)
	go func() {
		result <- controller.Run(t.Context(), controller.Options{
			Cluster: cluster, ControllerID: cluster.Controllers[0].ID, Network: connections, Page: web.NewHandler(), Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { requireNoError(t, <-result) })
	client := adminapi.NewClient(adminapi.Options{URLs: []string{"http://" + cluster.Controllers[0].Admin.Address}})
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	for {
		_, err := client.Execute(ctx, adminapi.Request{Kind: adminapi.KindBootstrap}, nil)
		if err == nil || !wakeup.Sleep(ctx, 100*time.Millisecond) {
			requireNoError(t, err)
			return cluster, fleet, client
		}
	}
}

func TestLargeFleetShowsCausesHostsAndOlderEvents(t *testing.T) {
	cluster, fleet, client := startFleet(t, 64)
	execute := func(request adminapi.Request) {
		_, err := client.Execute(t.Context(), request, nil)
		requireNoError(t, err)
	}
	for index := range 30 {
		execute(adminapi.Request{Kind: adminapi.KindResume, Shard: new(41), Reason: fmt.Sprintf("request %d.", index)})
	}
	execute(adminapi.Request{Kind: adminapi.KindDrain, Target: "west-reader7"})
	for shardID, nodeIDs := range map[int][]string{7: {"s7-east-reader2"}, 41: {"s41-v1", "s41-v2"}} {
		fleet.Shards[shardID].Change(t.Context(), func() {
			for _, id := range nodeIDs {
				fleet.Shards[shardID].IsDown[id] = true
			}
		})
	}

	page := openPage(t, cluster)
	page.waitForText("#shard h2", "Shard 41")
	page.waitForCount(".shards a.good", 62)
	page.waitForText("#fleet", "1853 / 1856")
	page.waitForText("#attention tr", "Shard 41")
	page.waitForText("#attention", "s7-east-reader2 is unreachable")
	page.waitForText("#shard .notice", "s41-v2 is unreachable")
	page.waitUntil(`document.querySelector("#shard .notice").getBoundingClientRect().bottom < innerHeight`)
	page.waitForText(`#hosts [data-name="west-reader7"] .badge`, "drained")
	page.saveScreenshot("fleet.png")

	page.waitForCount("#events tr", 25)
	page.clickAtomically("#older-events")
	page.waitForText("#events", "request 0.")
	page.waitForText("#events", "There are no older events.")
	page.saveScreenshot("hosts.png")

	t.Log("rows keep their order and their target under the focus")
	const focusedHost = `document.activeElement.closest("tr")`
	page.evaluate(`document.querySelector('#hosts [data-name="east-reader5"] button').focus(); window.rowIndex = ` + focusedHost + `.rowIndex`)
	fleet.Shards[50].Change(t.Context(), func() { fleet.Shards[50].IsDown["s50-west-reader3"] = true })
	page.waitForText("#fleet", "1852 / 1856")
	page.expectTrue(focusedHost + `.dataset.name === "east-reader5" && rowIndex === ` + focusedHost + `.rowIndex`)

	t.Log("a link scrolls to its target")
	page.run("shrink the window", chromedp.EmulateViewport(1440, 400))
	page.clickAtomically(`#attention a[href="#shard=7"]`)
	page.waitForText("#shard h2", "Shard 7")
	page.expectTrue(`(({ top }) => top >= 0 && top < innerHeight)(document.querySelector("#shard h2").getBoundingClientRect())`)

	start := time.Now()
	page.reload()
	page.waitForCount(".node", 29)
	t.Logf("a reload took %v", time.Since(start).Round(time.Millisecond))
}
