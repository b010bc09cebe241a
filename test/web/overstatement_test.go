//go:build browser

package web_test

import (
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestFullDisksAreShownAsNotWritable(t *testing.T) {
	cluster, fleet, _ := startFleet(t, 1)
	page := openPage(t, cluster)
	page.waitForText("#fleet .totals", "Shards writable1 / 1")
	simulated := fleet.Shards[0]
	simulated.Change(t.Context(), func() { simulated.SpaceRefusal = "the disks of several voters are almost full" })
	page.waitForText("#fleet .totals", "Shards writable0 / 1")
	page.waitForText("#weakest", "not writable")
	page.waitForText("#attention", "writes are refused: the disks of several voters")
	page.expectTrue(`!/survives|last known/.test(document.querySelector("#shard").innerText)`)
}

func TestRegionLossIsNotSurvivedWithoutALinkBetweenTheOthers(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{Topology: devcluster.TopologyRegions})
	page := openPage(t, cluster.Config)
	page.waitForText("#region-loss", "survived")
	requireNoError(t, cluster.Partition([]string{"east"}, []string{"west"}))
	page.waitForText("#region-loss", "stops writes (home")
	page.waitForText("#shard", "cannot reach")
	requireNoError(t, cluster.Heal())
	page.waitForText("#region-loss", "survived")
}

func TestFailoverOfUnknownDurationIsNotDrawnAsInstant(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	page := openPage(t, cluster.Config)
	voters := []string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}
	page.waitForCount(".shards a.good", 1)
	requireNoError(t, cluster.Kill(voters...))
	requireNoError(t, cluster.StartProcesses(voters...))
	page.waitForText("#timeline a.mark.failover", "of unknown duration")
	page.expectTrue(`document.querySelector("#timeline a.mark.failover circle").getBoundingClientRect().bottom <
		Math.min(...[...document.querySelectorAll("#timeline .grid")].map((line) => line.getBoundingClientRect().top))`)
	page.saveScreenshot("unknown-duration.png")
}
