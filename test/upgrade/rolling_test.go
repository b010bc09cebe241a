//go:build upgrade

package upgrade

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

func TestRollingUpgradeUnderLoad(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		load := c.startPayments()
		c.moveVoter(c.release)
		c.rollOut(c.current)
		c.waitForActivation()
		for range 2 {
			load.waitForProgress()
			c.failOver()
		}
		c.rollOut(c.current)
		load.stop()
		load.verifyCluster(c.Cluster)
		c.runCommand(c.release, "switchover", "0") // Operators' installed commands still work.
	})
}

func TestRollbackWhileFormatIsHeld(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		load := c.startPayments()
		c.runCommand(c.current, "hold-format")
		c.rollOut(c.current)
		c.writeSampleData("upgraded")
		c.failOver()
		c.waitForDelay("on hold")
		t.Log(c.runCommand(c.current, "status"))

		expected := c.readKeys("{upgraded}*")
		c.rollOut(c.release)
		c.failOver()
		c.expectKeys("{upgraded}*", expected)
		c.runCommand(c.release, "verify")

		// The hold outlasts the rollback, and nodes may also go first.
		c.rollOut(c.current, "--only", "node")
		c.rollOut(c.current, "--only", "controller")
		c.waitForDelay("on hold")
		c.runCommand(c.current, "release-format")
		c.waitForActivation()
		c.failOver()
		load.stop()
		load.verifyCluster(c.Cluster)
	})
}

func TestMixedVersionsFailOverAndRebuild(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		load := c.startPayments()
		c.rollOut(c.current, "--only", "controller")
		for _, id := range []string{"s0-voter1", "s0-voter3", "s0-relay1", "s0-voter5", "s0-voter2"} {
			requireNoError(t, c.Stop(id))
			c.eraseData(id)
			c.restartProcess(c.current, id)
			c.failOver()
			c.moveVoter(c.current)
		}
		requireNoError(t, c.Stop("s0-voter4"))
		c.eraseData("s0-voter4")
		c.restartProcess(c.release, "s0-voter4")
		status := c.waitForDelay(c.formatVersionConflict())
		c.waitForDelay("node=s0-reader1 runs version=")
		for id, expected := range map[string]shard.FormatVersion{"s0-voter1": shard.MaxFormatVersion, "s0-voter4": c.releaseFormatVersion} {
			if node, _ := status.FindNode(id); node.MaxFormatVersion != expected {
				t.Errorf("node=%s has max_format_version=%d, expected %d", id, node.MaxFormatVersion, expected)
			}
		}
		load.stop()
		load.verifyCluster(c.Cluster)
	})
}

func TestReleaseIsRefusedAfterActivation(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		load := c.startPayments()
		backup := c.buildCommand(c.release, "backup", "--to", t.TempDir(), "--follow")
		requireNoError(t, backup.Start())
		c.rollOut(c.current, "--only", "node")
		c.rollOut(c.current, "--only", "controller")
		c.waitForDelay("a backup")
		requireNoError(t, backup.Process.Kill())
		_ = backup.Wait() // It reports the signal.
		c.waitForActivation()
		load.waitForProgress()
		c.expectFailure(c.formatVersionConflict(), c.release, "backup", "--to", t.TempDir())

		requireNoError(t, c.Stop(nodeID))
		process, err := c.GetProcess(nodeID)
		requireNoError(t, err)
		before := hashFiles(t, process.DataDirectory)
		output, err := exec.CommandContext(c.ctx, c.release, "node", "--id", nodeID, "--config", filepath.Join(c.directory, "cluster.yaml")).CombinedOutput()
		if err == nil || !strings.Contains(string(output), c.formatVersionConflict()) {
			t.Errorf("the release opened an activated directory with error %v:\n%s", err, output)
		}
		after := hashFiles(t, process.DataDirectory)
		if c.release == findRelease(t, fifthRelease) { // It frees the space for its start before it reads the version. Those files hold no data.
			maps.DeleteFunc(before, func(path string, _ [sha256.Size]byte) bool {
				_, exists := after[path]
				return !exists && strings.HasPrefix(path, filepath.Join(process.DataDirectory, "ballast."))
			})
		}
		if !maps.Equal(before, after) {
			t.Error("the release changed the directory that it refused")
		}

		c.eraseData(nodeID)
		c.restartProcess(c.release, nodeID)
		c.waitForShard(func(status adminapi.ShardStatus) bool {
			node, _ := status.FindNode(nodeID)
			hasWarning := slices.ContainsFunc(status.Warnings, func(warning string) bool {
				return strings.Contains(warning, "node="+nodeID) && strings.Contains(warning, c.formatVersionConflict())
			})
			return hasWarning && strings.Contains(process.ReadLogTail(100), c.formatVersionConflict()) &&
				node.GTIDSet.Last().Sequence == 0 && !slices.Contains(status.AckSet, nodeID)
		})
		t.Log(c.runCommand(c.current, "status"))
		c.restartProcess(c.current, nodeID)
		c.waitForActivation()
		load.stop()
		load.verifyCluster(c.Cluster)
	})
}

// moveVoter puts the last voter other than the primary under the first, and every other under the primary.
func (c *mixedCluster) moveVoter(binary string) {
	isWritable := func(status adminapi.ShardStatus) bool { return status.Writable }
	status := c.waitForShard(isWritable)
	voters := slices.DeleteFunc([]string{"s0-voter1", "s0-voter2", "s0-voter3", "s0-voter4", "s0-voter5"}, func(id string) bool { return id == status.Primary })
	for _, arguments := range [][]string{append([]string{"reparent", "--to", "primary"}, voters...), {"reparent", voters[len(voters)-1], "--to", voters[0]}} {
		output, err := c.buildCommand(binary, arguments...).CombinedOutput()
		if err != nil && strings.Contains(string(output), "is the primary") && c.waitForShard(isWritable).Epoch > status.Epoch {
			c.moveVoter(binary) // An election has made the request invalid.
			return
		}
		if err != nil {
			c.t.Fatalf("%s %v: %v\n%s", binary, arguments, err, output)
		}
	}
}

func (c *mixedCluster) eraseData(id string) {
	node, err := c.Config.FindNode(id)
	requireNoError(c.t, err)
	requireNoError(c.t, os.RemoveAll(node.DataDirectory))
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(contents)
		return err
	}))
	return hashes
}
