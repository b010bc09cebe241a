//go:build knownissues

package knownissues

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/internal/testing/devcluster/devtest"
)

var voterIDs = []string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}

func startRecoverableFixture(t *testing.T) *fixture {
	return startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		for index, node := range cluster.Nodes {
			if node.Region == "east" {
				cluster.Nodes[index].Zone = "east-" + node.ID // The survivors must be able to meet the rule.
			}
		}
	}})
}

func (f *fixture) forceFailover() {
	f.t.Helper()
	_, err := f.WaitForShard(f.ctx, 0, func(status adminapi.ShardStatus) bool { return !status.Writable })
	requireNoError(f.t, err)
	requireNoError(f.t, f.ExecuteUntilDone(f.ctx, adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}))
}

func TestIsolatedVotersAcknowledgeNothingAfterForcedFailover(t *testing.T) {
	f := startRecoverableFixture(t)
	former := f.dialPrimary()
	requireNoError(t, f.Partition(voterIDs, []string{devcluster.TargetControllers, "east"}))
	f.forceFailover()

	reply := former.sendCommand("SET key 1")
	survivor, err := client.Connect(f.ctx, client.Options{Addresses: []string{f.getPrimary().Client.Address}})
	requireNoError(t, err)
	defer survivor.Close()
	keyCount, err := survivor.Read(f.ctx, "EXISTS", "key").AsInt64()
	requireNoError(t, err)
	expectFailure(t, reply == "OK" && keyCount == 0, "the old primary sent reply=%q, and the new one has key_count=%d", reply, keyCount)
}

// Only one old voter returns with its disk, and one bit of the lost write is flipped in its log.
func TestInspectReportsLostWriteOfDamagedLog(t *testing.T) {
	const key = "lost-write"
	f := startRecoverableFixture(t)
	holder := f.getPrimary()
	requireNoError(t, f.Partition(voterIDs, []string{"east"}))
	f.dialPrimary().expectReply("OK", "SET "+key+" 1")
	findSegment := func() (string, []byte) {
		paths, err := filepath.Glob(filepath.Join(holder.DataDirectory, "log", "*.log"))
		requireNoError(t, err)
		for _, path := range paths {
			if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(key)) {
				return path, contents
			}
		}
		return "", nil
	}
	for path, _ := findSegment(); path == ""; path, _ = findSegment() {
		requireNoError(t, f.ctx.Err())
		time.Sleep(pollInterval)
	}
	requireNoError(t, f.Kill(voterIDs...))
	f.forceFailover()

	path, contents := findSegment()
	contents[bytes.Index(contents, []byte(key))] ^= 1
	requireNoError(t, os.WriteFile(path, contents, 0o600))
	for _, node := range f.Config.Nodes {
		if slices.Contains(voterIDs, node.ID) && node.ID != holder.ID {
			requireNoError(t, os.RemoveAll(node.DataDirectory))
		}
	}
	requireNoError(t, errors.Join(f.Heal(), f.StartProcesses(voterIDs...)))
	var output []byte
	err := context.DeadlineExceeded
	for ; err != nil && f.ctx.Err() == nil; time.Sleep(10 * pollInterval) {
		output, err = exec.CommandContext(f.ctx, devtest.BuildBinary(t), "inspect", "--shard", "0", "--dir", f.Directory).CombinedOutput()
	}
	expectFailure(t, err == nil && !bytes.Contains(output, []byte(key)), "inspect printed output=%q with error=%v, expected key=%s or a failure", output, err, key)
}
