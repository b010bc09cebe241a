//go:build compat

package compat

import (
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func switchOver(t *testing.T, cluster *devcluster.Cluster) {
	requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
}

func crashPrimary(t *testing.T, cluster *devcluster.Cluster) {
	primary, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill(primary.ID))
	requireNoError(t, cluster.StartProcesses(primary.ID))
}

func TestDirectLibrariesRepeatNoWriteAndPassNoCondition(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})
	applications, stop := startIncrementers(t, allClients, settingsPrimary, listSeeds(cluster), workloadAtomic)
	defer stop()
	waitForSuccesses(t, applications, "the start")
	for range 3 {
		switchOver(t, cluster)
		waitForSuccesses(t, applications, "a switchover")
	}
	for _, a := range applications { // See TestRedirectedPipelineOfRedisPyKeepsItsOrderAtCrash.
		a.mayReorder.Store(strings.HasPrefix(a.name, "redis-py"))
	}
	crashPrimary(t, cluster)
	waitForSuccesses(t, applications, "a crash")
}
