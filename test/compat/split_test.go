//go:build compat

package compat

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func TestLibrariesFollowSplit(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{SpareHostCount: 2, Role: config.RoleReadWrite, Configure: func(cluster *config.Cluster) {
		cluster.Settings.FailureTimeout = 5 * time.Second // A direct library may get errors of its own from an election.
	}})
	seeds := listSeeds(cluster)
	ctx, stopPayments := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	defer stopPayments()
	var applications []*application
	for _, l := range libraries {
		for _, mode := range []batching{batchingNone, batchingPipeline, batchingTransaction} {
			// As behind a gateway, each round has a plain INCR, which must execute once.
			a := &application{name: l.name + "/" + string(mode), send: l.connect(t, settingsDefault, seeds), mode: mode, isBehindGateway: true, longestDelay: map[string]time.Duration{}}
			applications = append(applications, a)
			running.Go(func() { a.runPayments(ctx, t) })
		}
	}
	for _, a := range applications {
		a.finishPhase(t, "start")
	}
	requireNoError(t, cluster.ExecuteUntilDone(ctx, adminapi.Request{Kind: adminapi.KindSplitShard, Shard: new(0), Slots: "3000-4000"}))
	for _, a := range applications {
		a.countAtFault = a.getPaymentCount()
	}
	for _, a := range applications {
		waitUntil(t, a.name+" pays after the split", func() bool { return a.getPaymentCount() >= a.countAtFault+20 })
	}
	stopPayments()
	running.Wait()
	for _, a := range applications {
		// docs/splitting.md lists the two that do not follow every MOVED.
		if a.errorCount > 0 && a.name != "node-redis/pipeline" && a.name != "valkey-go/transaction" {
			t.Errorf("%s: error_count=%d", a.name, a.errorCount)
		}
	}
}
