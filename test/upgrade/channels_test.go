//go:build upgrade

package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// longSuffix makes a key of almost the largest size. The tag {ann} is on shard 0 of two, and {bob} on shard 1.
var longSuffix = strings.Repeat("x", 4000)

// startChannelCluster starts two shards of release 0.5.0, each with voters in the region home and readers in east.
func startChannelCluster(t *testing.T) *mixedCluster {
	t.Parallel()
	c := &mixedCluster{t: t, release: findRelease(t, fifthRelease), current: devtest.BuildBinary(t), directory: t.TempDir(), linkDirectory: t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	t.Cleanup(cancel)
	c.ctx = ctx
	topology := filepath.Join("..", "operations", "testdata", "two_regions.yaml")
	c.runCommand(c.release, "dev", "--prepare", "--no-delay", "--base-port", "0", "--shards", "2", "--topology", topology)
	reserved := devtest.Prepare(t, devcluster.Options{Directory: t.TempDir(), ShardCount: 2, Topology: topology})
	shiftPorts(t, filepath.Join(c.directory, config.FileName), parsePort(reserved.Nodes[0].Client.Address))
	c.startCluster(c.release, false)
	for shard, tag := range []string{"{ann}", "{bob}"} {
		for _, key := range []string{tag, tag + longSuffix} {
			c.expectReply(shard, "[ok", "ACCOUNT.OPEN", key, "CURRENCY", "EUR", "FLOOR", -10_000)
		}
	}
	return c
}

func (c *mixedCluster) listNodes(shard int, region string) (ids []string) {
	for _, node := range c.Config.Nodes {
		if node.Shard == shard && node.Region == region {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (c *mixedCluster) connectToPrimary(shard int) *redis.Client {
	primary, err := c.WaitForPrimary(c.ctx, shard)
	requireNoError(c.t, err)
	return redis.NewClient(&redis.Options{Addr: primary.Client.Address, MaxRetries: -1, ReadTimeout: time.Minute})
}

// expectReply repeats an idempotent command until its reply or error starts with expected.
func (c *mixedCluster) expectReply(shard int, expected string, command ...any) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for {
		connection := c.connectToPrimary(shard)
		reply, err := connection.Do(c.ctx, command...).Result()
		if _ = connection.Close(); err != nil {
			reply = err
		}
		if text := strings.Replace(fmt.Sprint(reply), "[duplicate", "[ok", 1); strings.HasPrefix(text, expected) {
			return
		}
		if !wakeup.Sleep(ctx, 100*time.Millisecond) {
			c.t.Fatalf("command=%v for key=%.40v has reply=%.200s, expected %s", command[0], command[1], fmt.Sprint(reply), expected)
		}
	}
}

// sendPipeline ignores the replies, which a later command must check.
func (c *mixedCluster) sendPipeline(shard, count int, buildCommand func(index int) []any) {
	connection := c.connectToPrimary(shard)
	defer connection.Close()
	pipeline := connection.Pipeline()
	for index := range count {
		pipeline.Do(c.ctx, buildCommand(index)...)
	}
	_, _ = pipeline.Exec(c.ctx)
}

// prepareCaptures places count holds on the long account of {ann}, and returns an ATOMIC of which remoteCount captures pay {bob}.
func (c *mixedCluster) prepareCaptures(count, remoteCount int) []any {
	request := []any{"ATOMIC", "{ann}", time.Now().UnixMilli(), "captures"}
	for index := range count {
		holdKey, payee := fmt.Sprint("{ann}h", index), "{ann}"
		if index < remoteCount {
			payee = "{bob}"
		}
		c.expectReply(0, "[ok", "HOLD", holdKey, "{ann}"+longSuffix, 1, "TIMEOUT", time.Hour.Milliseconds())
		request = append(request, "DO", 5, "CAPTURE", fmt.Sprint("{ann}c", index), holdKey, payee, 1)
	}
	return request
}

func TestStuckChannelsResumeAfterRollingUpgrade(t *testing.T) {
	const largePaymentCount = 48
	c := startChannelCluster(t)
	c.expectReply(0, "0", "SETNX", "{ann}large", strings.Repeat("x", 8_000_000)) // It is repeated until the key exists.
	c.expectReply(0, "8000000", "STRLEN", "{ann}large")
	c.expectReply(1, "[ok", "TRANSFER", "{bob}first", "{bob}", "{ann}", 1)
	payLargeValue := func(index int) []any { return []any{"TRANSFER", fmt.Sprint("{bob}p", index), "{bob}", "{ann}large", 1} }
	payeeNodes := append(c.listNodes(0, "home"), c.listNodes(0, "east")...)
	requireNoError(t, c.Kill(payeeNodes...)) // The payments then arrive in one delivery.
	c.sendPipeline(1, largePaymentCount, payLargeValue)
	requireNoError(t, c.StartProcesses(payeeNodes...))
	captures := c.prepareCaptures(616, 16)
	c.expectReply(0, "[pending", captures...)
	refused, later := []any{"TRANSFER", "{ann}refused", "{ann}", "{bob}unknown", 7}, []any{"TRANSFER", "{bob}later", "{bob}", "{ann}", 2}
	for range 3 { // Each attempt waits for a second.
		c.expectReply(0, "[pending", refused...)
		c.expectReply(1, "[pending", later...)
	}

	c.rollOut(c.current)
	c.expectReply(0, "EXECABORT index=0 code=ABORTED", captures...)
	c.expectReply(0, "NOACCOUNT", refused...)
	c.expectReply(1, "ERR value is not an integer", payLargeValue(largePaymentCount-1)...)
	c.expectReply(1, "[ok", later...)
	c.runCommand(c.current, "reconcile")
	c.expectReply(0, "[3 0]", "MGET", "{ann}", "{ann}"+longSuffix)
	c.expectReply(1, "[-3]", "MGET", "{bob}")
}

func TestLargeGroupOfReleaseIsRepaired(t *testing.T) {
	const captureCount = 250
	c := startChannelCluster(t)
	captures := c.prepareCaptures(captureCount, 1)
	c.runCommand(c.release, "verify") // It returns once the readers have the holds.
	requireNoError(t, c.Partition(c.listNodes(0, "home"), c.listNodes(0, "east")))
	c.expectReply(0, "[ok", captures...)
	c.restartOnThisBuild()
	requireNoError(t, c.Kill(c.listNodes(0, "home")...))
	c.waitForShard(func(status adminapi.ShardStatus) bool { // The restarted controllers answer, and the readers have opened their logs.
		return !slices.ContainsFunc(c.listNodes(0, "east"), func(id string) bool {
			node, _ := status.FindNode(id)
			return node.GTIDSet.Last().Sequence == 0
		})
	})
	_, err := c.WaitForPrimary(c.ctx, 1)
	requireNoError(t, err)
	c.runCommand(c.current, "force-failover", "0", "--accept-data-loss", "--confirm-stopped", "home")
	c.expectFailure("lost their debit", c.current, "reconcile")
	c.runCommand(c.current, "reconcile", "--repair")
	c.expectReply(0, fmt.Sprint([]int{captureCount - 1, -captureCount}), "MGET", "{ann}", "{ann}"+longSuffix)
	c.expectReply(0, "[ok", "TRANSFER", "{ann}later", "{ann}", "{bob}", 1)
	c.expectReply(1, "[2]", "MGET", "{bob}")
}
