package routing_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// reportWindow is the longest gap between reports after which a busy primary still hands over.
const reportWindow = 3 * time.Second

func newNodes(t *testing.T) *routingtest.Cluster {
	return routingtest.NewCluster(t.Context(), 1, func() routingtest.Handler {
		return func(string, []string) string { return "+OK\r\n" }
	})
}

func connectShard(t *testing.T, dialer *routing.Dialer, seedAddress, user string) *routing.Shard {
	cluster := routing.NewCluster(dialer, []string{seedAddress}, routing.Identity{User: user, Password: "secret"})
	t.Cleanup(cluster.Close)
	if err := cluster.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster.GetShard(0)
}

// reportCounter counts the CASCADE.UNREACHABLE commands of the account "writer".
type reportCounter struct {
	net.Conn
	isWriter    bool
	reportCount *atomic.Int32
}

func (c *reportCounter) Write(data []byte) (int, error) {
	c.isWriter = c.isWriter || bytes.Contains(data, []byte("writer"))
	if c.isWriter && bytes.Contains(data, []byte("CASCADE.UNREACHABLE")) {
		c.reportCount.Add(1)
	}
	return c.Conn.Write(data)
}

func TestUnreachablePrimaryIsReportedForWriterWithoutGap(t *testing.T) {
	for name, testCase := range map[string]struct {
		discoveryUser    string
		blockedAddresses []string
		writingUsers     []string
	}{
		"one reachable voter":                {"writer", []string{"voter1:1", "voter2:1", "voter3:1", "voter4:1"}, []string{"writer"}},
		"read-only discovery":                {"reporting", []string{"voter1:1"}, []string{"writer"}},
		"read-only account that writes last": {"reporting", []string{"voter1:1"}, []string{"writer", "auditor"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, reportCount := newNodes(t), new(atomic.Int32)
				shard := connectShard(t, &routing.Dialer{Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if slices.Contains(testCase.blockedAddresses, address) {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					socket, err := nodes.Dial(ctx, address)
					return &reportCounter{Conn: socket, reportCount: reportCount}, err
				}}, "voter5:1", testCase.discoveryUser)
				for _, user := range testCase.writingUsers {
					stream := shard.OpenStream(t.Context(), routing.StreamOptions{Identity: routing.Identity{User: user, Password: "secret"}})
					write := &routing.Request{IsWrite: true, OnComplete: func() {}}
					write.AppendStrings("INCR", "key")
					stream.Submit(write)
					time.Sleep(time.Second)
					stream.Cancel(write, errorcode.Unavailable, "timeout")
				}
				for index := range 20 {
					if time.Sleep(reportWindow); reportCount.Swap(0) == 0 {
						t.Fatalf("the interval at index=%d has no report of the writer, expected one every %s", index, reportWindow)
					}
				}
			})
		})
	}
}

func TestForcedFailoverIsFoundWhileVotersAreSilent(t *testing.T) {
	const maxDelay = 1100 * time.Millisecond
	for outageDuration := 4 * time.Second; outageDuration < time.Minute; outageDuration += 3700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			nodes := newNodes(t)
			shard := connectShard(t, &routing.Dialer{Dial: nodes.Dial}, "voter1:1", "writer")
			time.Sleep(time.Second)
			nodes.Pause(shard.GetRoute().Voters...)
			time.Sleep(outageDuration)
			nodes.Update(func(state *routingtest.State) { state.PromotedAddress = "relay1:1" })
			if time.Sleep(maxDelay); shard.GetPrimary() != "relay1:1" {
				t.Errorf("outage_duration=%s: primary=%s after %s, expected relay1:1", outageDuration, shard.GetPrimary(), maxDelay)
			}
		})
	}
}
