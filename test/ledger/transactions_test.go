package ledger_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// transactionForm returns the requests of one transaction.
type transactionForm func(id string, commands []redis.Args) []redis.Args

func encodeAtomic(id string, commands []redis.Args) []redis.Args {
	request := redis.Args{"ATOMIC", "{a}", time.Now().UnixMilli(), id, "XX", "{a}from"}
	for _, command := range commands {
		request = append(request.Add("DO", len(command)), command...)
	}
	return []redis.Args{request}
}

func encodeMulti(_ string, commands []redis.Args) []redis.Args {
	return append(append([]redis.Args{{"MULTI"}}, commands...), redis.Args{"EXEC"})
}

// BenchmarkTransactions compares ATOMIC with a lone TRANSFER and with MULTI. An operation is one transaction.
func BenchmarkTransactions(b *testing.B) {
	const connectionCount = 4
	cluster := devtest.Start(b, devcluster.Options{Topology: "../../bench/topologies/three-voters.yaml", HasNoDelay: true, Role: config.RoleReadWrite})
	requireNoError(b, cluster.ExecuteUntilDone(b.Context(), adminapi.Request{Kind: adminapi.KindPause, Shard: new(0)}))
	_, err := dialPrimary(b, cluster).Do("MSET", "{a}from", int64(1)<<60, "{a}to", 0)
	requireNoError(b, err)
	var idCount atomic.Int64
	value := strings.Repeat("v", 100)
	for _, scenario := range []struct {
		name                        string
		encode                      transactionForm
		legCount, writeCount, depth int
	}{
		{"transfer", func(_ string, commands []redis.Args) []redis.Args { return commands }, 1, 0, 128},
		{"atomic/one_leg", encodeAtomic, 1, 0, 128},
		{"multi/one_leg", encodeMulti, 1, 0, 128},
		{"atomic/small", encodeAtomic, 2, 1, 128},
		{"multi/small", encodeMulti, 2, 1, 128},
		{"atomic/large", encodeAtomic, 2, 4000, 1},
		{"multi/large", encodeMulti, 2, 4000, 1},
	} {
		buildRequests := func() []redis.Args {
			var commands []redis.Args
			id := fmt.Sprint(idCount.Add(1))
			for leg := range scenario.legCount {
				commands = append(commands, redis.Args{"TRANSFER", fmt.Sprint("{a}p", id, ":", leg), "{a}from", "{a}to", 1, "MEMO", value})
			}
			for field := range scenario.writeCount {
				commands = append(commands, redis.Args{"HSET", "{a}hash", field, value})
			}
			return scenario.encode(id, commands)
		}
		b.Run(scenario.name, func(b *testing.B) {
			var senders errgroup.Group
			var sentCount atomic.Int64
			for range connectionCount {
				connection := dialPrimary(b, cluster)
				senders.Go(func() (err error) {
					for err == nil && sentCount.Add(int64(scenario.depth)) <= int64(b.N) {
						var requests []redis.Args
						for range scenario.depth {
							requests = append(requests, buildRequests()...)
						}
						err = sendPipeline(connection, requests)
					}
					return err
				})
			}
			requireNoError(b, senders.Wait())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transactions/s")
		})
	}
}
