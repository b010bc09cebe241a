package ledger_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// repeatFormat joins count copies of format, each with its index.
func repeatFormat(count int, format string) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index)
	}
	return text.String()
}

// BenchmarkIsolation measures payments at 20,000/s while other connections repeat
// a pipeline of the largest requests that the limits allow. Run it with -benchtime 1x.
func BenchmarkIsolation(b *testing.B) {
	addMembers := func(prefix string, count int) string {
		return "ZADD {a}set" + repeatFormat(count, " %d "+prefix+"%[1]d") + ";"
	}
	for _, scenario := range []struct {
		name            string
		connectionCount int
		pipeline        string
	}{
		{"idle", 0, "PING"},
		{"zadd", 1, addMembers("a", 32_767) + "DEL {a}set"},
		{"zremrangebyscore", 1, addMembers("a", 32_767) + addMembers("b", 32_767) + addMembers("c", 32_767) + "ZREMRANGEBYSCORE {a}set -inf +inf"},
		{"scans", 1, "MULTI;SET {a}key 1;" + strings.Repeat("SCAN 0 COUNT 1000 MATCH none;", 2000) + "EXEC"},
		{"mset", 1, "MSET" + repeatFormat(32_767, " {a}%d 1")},
		{"megabyte", 1, "SET {a}key " + strings.Repeat("x", 1<<20)},
		{"value", 1, "SET {a}key " + strings.Repeat("x", 8<<20-100)},
		{"legs", 1, "MSET {a}from 99999 {a}to 0;MULTI;" + repeatFormat(13_000, "TRANSFER {a}UNIQUE:%d {a}from {a}to 1;") + "EXEC"},
		{"memos", 1, "MSET {a}from 99999 {a}to 0;MULTI;" + repeatFormat(125, "TRANSFER {a}UNIQUE:%d {a}from {a}to 1 MEMO "+strings.Repeat("x", 64<<10)+";") + "EXEC"},
		{"burst", 200, repeatFormat(20, "HSET {a}%d"+repeatFormat(60, " f%d 1")+";") + "PING"},
	} {
		b.Run(scenario.name, func(b *testing.B) { measureIsolation(b, scenario.connectionCount, scenario.pipeline) })
	}
}

func measureIsolation(b *testing.B, connectionCount int, pipeline string) {
	const duration = 15 * time.Second
	cluster := devtest.Start(b, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})
	options := bench.NewDevOptions(cluster)
	options.Operation, options.AccountCount = bench.OperationPayment, 100_000
	payments, err := bench.Open(b.Context(), options)
	requireNoError(b, err)
	defer payments.Close()
	before, err := cluster.Admin.GetShardStatus(b.Context(), 0)
	requireNoError(b, err)

	var requests []redis.Args
	for request := range strings.SplitSeq(pipeline, ";") {
		requests = append(requests, redis.Args{}.AddFlat(strings.Fields(request)))
	}
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var senders errgroup.Group
	var completedCount, refusedCount atomic.Int64
	for range connectionCount {
		connection := dialPrimary(b, cluster)
		senders.Go(func() error {
			for ctx.Err() == nil {
				switch err := sendPipeline(connection, requests); {
				case err == nil:
					completedCount.Add(1)
				case isFailover(err):
					connection = dialPrimary(b, cluster)
					refusedCount.Add(1)
				default:
					return err
				}
			}
			return nil
		})
	}
	result, err := payments.Run(b.Context(), bench.Schedule{Rate: 20_000, Duration: duration})
	requireNoError(b, errors.Join(err, senders.Wait()))
	after, err := cluster.Admin.GetShardStatus(b.Context(), 0)
	requireNoError(b, err)
	b.Logf("%v; completed_pipelines=%d refused_pipelines=%d primary_changed=%t",
		result.Result, completedCount.Load(), refusedCount.Load(), before.Epoch != after.Epoch)
}

// sendPipeline gives payment keys with the word UNIQUE a new one, and returns the first error reply.
func sendPipeline(connection redis.Conn, requests []redis.Args) error {
	unique := rand.Text()
	for _, request := range requests {
		if request[0] == "TRANSFER" {
			request = slices.Clone(request)
			request[1] = strings.Replace(request[1].(string), "UNIQUE", unique, 1)
		}
		if err := connection.Send(request[0].(string), request[1:]...); err != nil {
			return err
		}
	}
	_, err := connection.Do("PING")
	return err
}
