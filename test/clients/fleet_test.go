//go:build faults

package clients

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/hashslot"
)

// These benchmarks give the figures of docs/performance.md for discovery. Run them with -benchtime 1x.
var (
	fleetShardCount   = flag.Int("fleet-shards", 16, "the number of shards in the benchmarks of discovery")
	fleetReaderCount  = flag.Int("fleet-readers", 1, "the number of distant readers of each shard, beside its three voters")
	fleetGatewayCount = flag.Int("fleet-gateways", 100, "the number of gateway processes")
	fleetInterval     = flag.Duration("fleet-interval", 20*time.Second, "the length of each measurement")
)

func startFleet(b *testing.B) *devcluster.Cluster {
	path := filepath.Join(b.TempDir(), "topology.yaml")
	requireNoError(b, os.WriteFile(path, fmt.Appendf(nil, `regions:
  - name: home
    zones: [{name: home-a, voters: 1, controllers: 1}, {name: home-b, voters: 1, controllers: 1}, {name: home-c, voters: 1, controllers: 1}]
  - name: east
    zones: [{name: east-a, relays: 1, readers: %d}]
`, *fleetReaderCount), 0o600))
	return devtest.Start(b, devcluster.Options{
		ShardCount: *fleetShardCount, Topology: path, IsSecure: true, HasNoDelay: true,
		Configure: func(cluster *config.Cluster) { cluster.Settings.FailureTimeout = 2 * time.Second }, // The processes share few cores.
	})
}

// sumMetrics adds up each metric of the running processes of one kind, over all labels.
func sumMetrics(b *testing.B, cluster *devcluster.Cluster, kind devcluster.Kind) map[string]float64 {
	addresses := map[string]string{}
	for _, node := range cluster.Config.Nodes {
		addresses[node.ID] = node.Admin.Address
	}
	for _, controller := range cluster.Config.Controllers {
		addresses[controller.ID] = controller.Admin.Address
	}
	processes, err := cluster.ListProcesses()
	requireNoError(b, err)
	sums := map[string]float64{}
	for _, process := range processes {
		if process.Kind != kind || process.State != devcluster.StateRunning {
			continue
		}
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, cluster.Network.URL(addresses[process.ID])+"/metrics", nil)
		requireNoError(b, err)
		request.SetBasicAuth(config.DefaultOperator, cluster.ReadPassword(config.DefaultOperator))
		response, err := cluster.Network.HTTPClient().Do(request)
		if requireNoError(b, err); response.StatusCode != http.StatusOK {
			b.Fatalf("the metrics of process=%s have status=%s", process.ID, response.Status)
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			line := lines.Text()
			if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err == nil {
				sums[line[:strings.IndexAny(line, "{ ")]] += value
			}
		}
		requireNoError(b, response.Body.Close())
	}
	return sums
}

func reportNodeLoad(b *testing.B, cluster *devcluster.Cluster, phase string) {
	before, start := sumMetrics(b, cluster, devcluster.KindNode), time.Now()
	time.Sleep(*fleetInterval)
	seconds, after := time.Since(start).Seconds(), sumMetrics(b, cluster, devcluster.KindNode)
	b.ReportMetric((after["process_cpu_seconds_total"]-before["process_cpu_seconds_total"])/seconds, phase+"-cores")
	b.ReportMetric((after["cascade_requests_total"]-before["cascade_requests_total"])/seconds, phase+"-requests/s")
	b.ReportMetric(after["cascade_client_connections"], phase+"-connections")
}

// BenchmarkGatewayFleet measures the nodes with and without gateways that have used every shard: idle, and with every voter dead while all shards get requests.
func BenchmarkGatewayFleet(b *testing.B) {
	cluster := startFleet(b)
	reportNodeLoad(b, cluster, "alone")
	keys, slots := map[int]string{}, hashslot.NewEvenMap(*fleetShardCount)
	for number := 0; len(keys) < *fleetShardCount; number++ {
		keys[slots.GetKeyOwner(strconv.Itoa(number))] = strconv.Itoa(number)
	}
	files := network.NewFiles(cluster.Config.Security.TLSDirectory, cluster.Config.Nodes[0].ID)
	var stopGateways []func() error
	var users []*redis.Client
	for range *fleetGatewayCount {
		addresses := cluster.ListClientAddresses()
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		address, gateway := devtest.StartGatewayProcess(b, addresses[:3], "--ca-file", files.Authority, "--user-password-file", config.GetPasswordPath(cluster.Directory, config.DefaultUser))
		stopGateways = append(stopGateways, gateway.Process.Kill)
		user := redis.NewClient(&redis.Options{Addr: address, Username: config.DefaultUser, Password: cluster.ReadPassword(config.DefaultUser)})
		for _, key := range keys {
			_ = user.Exists(b.Context(), key).Err() // A timeout on a busy machine opens the connections too.
		}
		defer user.Close()
		users = append(users, user)
	}
	time.Sleep(*fleetInterval)
	reportNodeLoad(b, cluster, "idle")
	requireNoError(b, cluster.Kill("home"))
	failing, stopRequests := context.WithCancel(b.Context())
	defer stopRequests()
	for _, user := range users {
		go func() {
			for ; failing.Err() == nil; time.Sleep(100 * time.Millisecond) {
				pipeline := user.Pipeline()
				for _, key := range keys {
					pipeline.Exists(failing, key)
				}
				_, _ = pipeline.Exec(failing) // No shard has a primary.
			}
		}()
	}
	reportNodeLoad(b, cluster, "outage-start")
	reportNodeLoad(b, cluster, "outage")
	stopRequests()
	for _, stop := range stopGateways {
		requireNoError(b, stop())
	}
	reportNodeLoad(b, cluster, "outage-alone")
}

// BenchmarkRouteUpdates counts the store's watch events for a zone's drain, and the descriptors that CLUSTER SHARDS on every node adds.
func BenchmarkRouteUpdates(b *testing.B) {
	cluster := startFleet(b)
	time.Sleep(*fleetInterval)
	const eventMetric, descriptorMetric = "etcd_debugging_mvcc_events_total", "process_open_fds"
	storeBefore := sumMetrics(b, cluster, devcluster.KindController)
	requireNoError(b, cluster.ExecuteUntilDone(b.Context(), adminapi.Request{Kind: adminapi.KindDrain, Target: "home-a"}))
	time.Sleep(time.Second)
	b.ReportMetric(sumMetrics(b, cluster, devcluster.KindController)[eventMetric]-storeBefore[eventMetric], "watch-events")
	b.ReportMetric(storeBefore["etcd_debugging_mvcc_watcher_total"], "watchers")

	before := sumMetrics(b, cluster, devcluster.KindNode)[descriptorMetric]
	for _, address := range cluster.ListClientAddresses() {
		user := redis.NewClient(&redis.Options{Addr: address, Username: config.DefaultUser, Password: cluster.ReadPassword(config.DefaultUser), TLSConfig: cluster.NewClientTLS()})
		requireNoError(b, user.ClusterShards(b.Context()).Err())
		requireNoError(b, user.Close())
	}
	time.Sleep(*fleetInterval)
	b.ReportMetric(before, "descriptors")
	b.ReportMetric((sumMetrics(b, cluster, devcluster.KindNode)[descriptorMetric]-before)/2, "added-connections")
}
