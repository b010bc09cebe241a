//go:build browser

package web_test

import (
	"slices"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestShardIsSplitFromPage(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{SpareHostCount: 3, Configure: func(cluster *config.Cluster) {
		cluster.SpareNodes = slices.DeleteFunc(cluster.SpareNodes, func(spare config.SpareNode) bool { return spare.ID != spare.Host+"-1" })
	}})
	requireNoError(t, cluster.Partition([]string{"east-a-spare1"}, []string{devcluster.TargetNodes}))
	page := openPage(t, cluster.Config)
	page.waitForText("#shard .facts", "0-16383")
	page.click(`#shard > .heading [data-action="split_shard"]`)
	page.waitForText("#operation-report", "give slots 8192-16383 to the new shard 1")
	page.click("#operation-apply")
	page.waitForText("#splits", "slots 8192-16383 to shard 1; copying")
	requireNoError(t, cluster.Heal())
	page.waitForText("#operation-report .badge", "succeeded")
	page.waitForText("#shard .facts", "0-8191")
	page.waitForCount(".shards a", 2)
}
