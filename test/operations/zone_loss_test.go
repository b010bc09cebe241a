package operations

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

// BenchmarkZoneLossWithStoreLeader measures the client's write gap when the
// primary and the etcd leader fall silent together:
//
//	go test -run '^$' -bench ZoneLoss -benchtime 10x ./test/operations
func BenchmarkZoneLossWithStoreLeader(b *testing.B) {
	for _, electionTimeout := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		b.Run(fmt.Sprint("election_timeout=", electionTimeout), func(b *testing.B) {
			h := startHarness(b, devcluster.Options{Configure: func(cluster *config.Cluster) {
				cluster.Settings.StoreElectionTimeout = electionTimeout
			}})
			var gaps []time.Duration
			for b.Loop() {
				gaps = append(gaps, h.measureZoneLoss())
			}
			slices.Sort(gaps)
			b.ReportMetric(float64(gaps[len(gaps)/2].Milliseconds()), "median-gap-ms")
			b.ReportMetric(float64(gaps[len(gaps)-1].Milliseconds()), "worst-gap-ms")
		})
	}
}

func (h *harness) measureZoneLoss() time.Duration {
	leader := h.findStoreLeader()
	index := slices.IndexFunc(h.Config.Nodes, func(node config.Node) bool { return node.Zone == leader.Zone })
	h.run("switchover 0 --to " + h.Config.Nodes[index].ID)
	h.check(h.WaitUntilHealthy(h.ctx))
	epoch := h.getShard(0).Epoch

	finishPayments := h.startPayments()
	h.check(h.PowerLoss(leader.Zone))
	h.waitForShard(0, func(shard adminapi.ShardStatus) bool { return shard.Writable && shard.Epoch > epoch })
	gap := finishPayments()

	h.check(h.StartProcesses(leader.Zone))
	h.waitForController(leader)
	h.check(h.WaitUntilHealthy(h.ctx))
	return gap
}

func (h *harness) findStoreLeader() config.Controller {
	for {
		for _, controller := range h.Config.Controllers {
			request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, "http://"+controller.Admin.Address+"/metrics", nil)
			h.check(err)
			response, err := http.DefaultClient.Do(request)
			h.check(err)
			metrics, err := io.ReadAll(response.Body)
			response.Body.Close()
			if h.check(err); strings.Contains(string(metrics), "\netcd_server_is_leader 1") {
				return controller
			}
		}
	}
}
