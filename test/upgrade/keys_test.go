//go:build upgrade

package upgrade

import (
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

// sampleCount is the number of keys of each type that writeSampleData writes.
const sampleCount = 200

// runOnPrimary repeats task, which must be idempotent, if the primary changes
// during it. It uses a stock client, which works with every release.
func (c *mixedCluster) runOnPrimary(task func(*redis.Client) error) {
	c.t.Helper()
	for {
		primary, err := c.WaitForPrimary(c.ctx, 0)
		requireNoError(c.t, err)
		connected := redis.NewClient(&redis.Options{
			Addr: primary.Client.Address, TLSConfig: c.NewClientTLS(), Username: config.DefaultUser, Password: c.ReadPassword(config.DefaultUser),
		})
		err = task(connected)
		requireNoError(c.t, connected.Close())
		if err == nil || !devtest.IsFailoverError(err.Error()) {
			requireNoError(c.t, err)
			return
		}
	}
}

// writeSampleData writes strings, hashes, sorted sets, payments and declines with the hash tag.
func (c *mixedCluster) writeSampleData(tag string) {
	c.t.Helper()
	issuedAtMs := time.Now().UnixMilli()
	c.runOnPrimary(func(connected *redis.Client) error {
		// Release 0.4.0 stores markers for this WATCH. The other releases store none, or refuse a command.
		_, _ = connected.Pipelined(c.ctx, func(watching redis.Pipeliner) error {
			for _, command := range [][]any{{"CLIENT", "SETINFO", "LIB-NAME", "redis-py"}, {"WATCH", tag}, {"UNWATCH"}, {"CLIENT", "SETINFO", "LIB-NAME", "go-redis"}} {
				watching.Do(c.ctx, command...)
			}
			return nil
		})
		pipeline := connected.Pipeline()
		pipeline.SetNX(c.ctx, "{"+tag+"}large", strings.Repeat(tag, 1<<19), 0)
		for index := range sampleCount {
			formatKey := func(kind string) string { return fmt.Sprintf("{%s}%s-%d", tag, kind, index) }
			pipeline.SetNX(c.ctx, formatKey("payer"), 1000, 0)
			pipeline.SetNX(c.ctx, formatKey("payee"), index, 0)
			pipeline.Do(c.ctx, "TRANSFER", formatKey("payment"), formatKey("payer"), formatKey("payee"), 1+index*7, "MEMO", strings.Repeat("m", index))
			for step, write := range [][]any{
				{"HSET", formatKey("hash"), "index", index, "deleted", "x"},
				{"HDEL", formatKey("hash"), "deleted"},
				{"ZADD", formatKey("set"), index, "first", 0.5, "second"},
			} {
				pipeline.Do(c.ctx, append([]any{"IDEMPOTENT", write[1], issuedAtMs, formatKey(fmt.Sprint("step", step))}, write...)...)
			}
		}
		replies, _ := pipeline.Exec(c.ctx) // Each reply has its own error.
		for _, reply := range replies {
			if err := reply.Err(); err != nil && !redis.HasErrorPrefix(err, "INSUFFICIENT") {
				return err
			}
		}
		return nil
	})
}

// readKeys returns the type and contents of each key that matches pattern, as text.
func (c *mixedCluster) readKeys(pattern string) map[string]string {
	c.t.Helper()
	contents := map[string]string{}
	c.runOnPrimary(func(connected *redis.Client) error {
		keys := connected.Scan(c.ctx, 0, pattern, 1000).Iterator()
		types, values := map[string]*redis.StatusCmd{}, map[string]redis.Cmder{}
		pipeline := connected.Pipeline()
		for key := range keys.Vals(c.ctx) {
			types[key] = pipeline.Type(c.ctx, key)
		}
		if err := keys.Err(); err != nil {
			return err
		}
		if _, err := pipeline.Exec(c.ctx); err != nil {
			return err
		}
		for key, keyType := range types {
			switch keyType.Val() {
			case "string":
				values[key] = pipeline.Get(c.ctx, key)
			case "zset":
				values[key] = pipeline.ZRangeWithScores(c.ctx, key, 0, -1)
			default:
				values[key] = pipeline.HGetAll(c.ctx, key)
			}
		}
		_, err := pipeline.Exec(c.ctx)
		for key, value := range values {
			contents[key] = value.String()
		}
		return err
	})
	if len(contents) < 5*sampleCount {
		c.t.Fatalf("pattern=%s matches key_count=%d, expected at least %d", pattern, len(contents), 5*sampleCount)
	}
	return contents
}

func (c *mixedCluster) expectKeys(pattern string, expected map[string]string) {
	c.t.Helper()
	actual := c.readKeys(pattern)
	for key, value := range expected {
		if actual[key] != value {
			c.t.Fatalf("key=%s reads %.300q, expected %.300q", key, actual[key], value)
		}
	}
	if len(actual) != len(expected) {
		c.t.Fatalf("key_count=%d, expected %d", len(actual), len(expected))
	}
}
