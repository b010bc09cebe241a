//go:build faults

package changes_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// isolatePrimary cuts the primary off from every process, but not from clients.
func (f *fixture) isolatePrimary() config.Node {
	primary, err := f.WaitForPrimary(f.t.Context(), 0)
	requireNoError(f.t, err)
	requireNoError(f.t, f.Partition([]string{primary.ID}, nil))
	return primary
}

// waitForReply repeats CASCADE.CHANGES on address until isExpected.
func (f *fixture) waitForReply(address string, isExpected func(reply []any, err error) bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		var reply []any
		connection, err := redis.Dial("tcp", address)
		if err == nil {
			reply, err = redis.Values(connection.Do("CASCADE.CHANGES", 0, "COUNT", 0))
			_ = connection.Close()
		}
		if isExpected(reply, err) {
			return
		}
		if time.Now().After(deadline) || !wakeup.Sleep(f.t.Context(), 50*time.Millisecond) {
			f.t.Fatalf("address=%s still has reply=%s error=%v", address, reply, err)
		}
	}
}

// getSequence returns the sequence of a token in a reply, or 0.
func getSequence(field any) int {
	text, _ := redis.String(field, nil)
	token, _ := client.ParseToken(text)
	return int(token.Sequence)
}

func TestIsolatedPrimaryStopsServingTheFeed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.MaxStaleness = 3 * time.Second }})
	f.waitForReply(f.isolatePrimary().Client.Address, func(_ []any, err error) bool { return err != nil && strings.HasPrefix(err.Error(), "STALE") })
}

func TestExportFailsWithoutConfirmedEnd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	primary, err := f.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	for _, node := range f.Config.Nodes {
		if node.Role == shard.RoleVoter && node.ID != primary.ID {
			requireNoError(t, f.Kill(node.ID))
		}
	}
	if output, err := f.newCommand("--retry-timeout", "1s").CombinedOutput(); err == nil || !strings.Contains(string(output), "no primary confirmed") {
		t.Errorf("error=%v output=%s, expected a failure", err, output)
	}
}

// appendErrantTransaction makes a stopped node rebuild itself from a snapshot.
func appendErrantTransaction(t *testing.T, node config.Node) {
	layout := datadir.Layout{FS: vfs.Default, Path: node.DataDirectory}
	log, err := wal.Open(wal.Options{FS: layout.FS, Directory: layout.LogPath(), DiscardDirectory: layout.DiscardPath()})
	requireNoError(t, err)
	var builder writeset.Builder
	builder.Delete([]byte("errant"))
	builder.EndTransaction()
	header := frame.Header{Kind: frame.KindTransactions, Epoch: log.Last().Epoch, Count: 1, Time: time.Now()}
	requireNoError(t, log.Append(frame.Build(log.Last(), header, builder.Bytes())))
	requireNoError(t, log.Close())
}

func TestExportStartsBeforeTheLogOfARebuiltPrimary(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	const paymentCount = 500
	f.sendPayments(0, paymentCount, "")
	primary, err := f.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	rebuilt := f.Config.Nodes[0]
	if rebuilt.ID == primary.ID {
		rebuilt = f.Config.Nodes[1]
	}
	f.waitForReply(rebuilt.Client.Address, func(reply []any, err error) bool { return err == nil && getSequence(reply[1]) > paymentCount })
	requireNoError(t, f.Kill(rebuilt.ID))
	appendErrantTransaction(t, rebuilt)
	f.write("SET", "diverged", "1")
	requireNoError(t, f.StartProcesses(rebuilt.ID))
	f.waitForReply(rebuilt.Client.Address, func(reply []any, err error) bool { return err == nil && getSequence(reply[0]) > paymentCount })
	requireNoError(t, f.WaitUntilHealthy(t.Context()))
	requireNoError(t, f.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0), To: rebuilt.ID}))

	output, err := f.newCommand().Output()
	if count := strings.Count(string(output), `"status":"ok"`); err != nil || count != paymentCount {
		t.Errorf("payment_count=%d error=%v, expected %d", count, err, paymentCount)
	}
}
