//go:build upgrade

package upgrade

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/testing/devcluster"
	"example.com/cascade/internal/testing/devcluster/devtest"
)

const versionConflict = "runs version=" + releaseVersion + ", which supports format_version=1 but not format_version=2"

var peerRefusalPattern = regexp.MustCompile(`refused peer connection.*Version:2.*Version:1`)

func TestRollingUpgradeUnderLoad(t *testing.T) {
	c := startReleaseCluster(t)
	load := c.startPayments()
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
}

func TestRollbackWhileFormatIsHeld(t *testing.T) {
	c := startReleaseCluster(t)
	load := c.startPayments()
	c.expectFailure("newer than the first release", c.current, "hold-format")
	c.rollOut(c.current, "--only", "controller")
	c.runCommand(c.current, "hold-format")
	c.rollOut(c.current, "--only", "node")
	c.failOver()
	c.waitForDelay("on hold")
	t.Log(c.runCommand(c.current, "status"))

	c.rollOut(c.release)
	c.failOver()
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
}

func TestMixedVersionsFailOverAndRebuild(t *testing.T) {
	c := startReleaseCluster(t)
	load := c.startPayments()
	c.rollOut(c.current, "--only", "controller")
	for _, id := range []string{"s0-voter1", "s0-voter3", "s0-relay1", "s0-voter5", "s0-voter2"} {
		requireNoError(t, c.Stop(id))
		c.eraseData(id)
		c.restartProcess(c.current, id)
		c.failOver()
	}
	requireNoError(t, c.Stop("s0-voter4"))
	c.eraseData("s0-voter4")
	c.restartProcess(c.release, "s0-voter4")
	status := c.waitForDelay("node=s0-reader1 " + versionConflict)
	for id, isRelease := range map[string]bool{"s0-voter1": false, "s0-voter4": true} {
		if node, _ := status.FindNode(id); node.Version == "" || (node.Version == releaseVersion) != isRelease {
			t.Errorf("node=%s has version=%q, expected is_release=%t", id, node.Version, isRelease)
		}
	}
	load.stop()
	load.verifyCluster(c.Cluster)
}

func TestReleaseIsRefusedAfterActivation(t *testing.T) {
	c := startReleaseCluster(t)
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
	c.expectFailure(versionConflict, c.release, "backup", "--to", t.TempDir())

	requireNoError(t, c.Stop(nodeID))
	process, err := c.GetProcess(nodeID)
	requireNoError(t, err)
	before := hashFiles(t, process.DataDirectory)
	output, err := exec.CommandContext(c.ctx, c.release, "node", "--id", nodeID, "--config", filepath.Join(c.directory, "cluster.yaml")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), `unsupported format version="2", expected 1`) {
		t.Errorf("the release opened an activated directory with error %v:\n%s", err, output)
	}
	if !maps.Equal(before, hashFiles(t, process.DataDirectory)) {
		t.Error("the release changed the directory that it refused")
	}

	c.eraseData(nodeID)
	c.restartProcess(c.release, nodeID)
	expected := "node=" + nodeID + " " + versionConflict
	c.waitForShard(func(status adminapi.ShardStatus) bool {
		node, _ := status.FindNode(nodeID)
		return strings.Contains(strings.Join(status.Warnings, "\n"), expected) && peerRefusalPattern.MatchString(process.ReadLogTail(100)) &&
			node.GTIDSet.Last().Sequence == 0 && !slices.Contains(status.AckSet, nodeID)
	})
	t.Log(c.runCommand(c.current, "status"))
	c.restartProcess(c.current, nodeID)
	c.waitForActivation()
	load.stop()
	load.verifyCluster(c.Cluster)
}

func TestStoppedClusterStartsOnThisBuild(t *testing.T) {
	t.Parallel()
	for _, action := range []devcluster.Action{devcluster.ActionStop, devcluster.ActionPowerLoss} {
		t.Run(string(action), func(t *testing.T) {
			c := startReleaseCluster(t)
			load := c.startPayments()
			c.failOver()
			load.stop()
			_, err := c.Inject(devcluster.Fault{Action: action, Targets: []string{devcluster.TargetAll}})
			requireNoError(t, err)
			for _, process := range c.Config.ListProcesses() {
				c.installBinary(c.current, process.ID)
			}
			requireNoError(t, c.StartProcesses(devcluster.TargetAll))
			c.waitForActivation()
			c.failOver()
			load.verifyCluster(c.Cluster)
			for _, node := range c.Config.Nodes {
				if _, err := os.Stat(filepath.Join(node.DataDirectory, "quarantine")); err == nil || c.hasRebuilt(node.ID) {
					t.Errorf("node=%s did not keep its data", node.ID)
				}
			}
		})
	}
}

func TestBackupOfReleaseIsRestoredAndContinued(t *testing.T) {
	t.Parallel()
	for name, isContinued := range map[string]bool{"restored": false, "continued": true} {
		t.Run(name, func(t *testing.T) {
			c := startReleaseCluster(t)
			load, location := c.startPayments(), t.TempDir()
			c.runCommand(c.release, "backup", "--to", location)
			archiver := c.release
			if isContinued {
				archiver = c.current
				c.rollOut(c.current)
				c.waitForActivation()
			}
			c.failOver()
			load.stop()
			c.runCommand(archiver, "verify") // Every possible donor then has the last payment.
			c.runCommand(archiver, "backup", "--to", location)
			c.Close()

			c.directory = t.TempDir()
			c.runCommand(c.current, "dev", "--prepare", "--secure", "--no-delay")
			c.runCommand(c.current, "restore", "--from", location)
			load.verifyCluster(devtest.Start(t, devcluster.Options{Directory: c.directory}))
		})
	}
}

func (c *mixedCluster) eraseData(id string) {
	node, err := c.Config.FindNode(id)
	requireNoError(c.t, err)
	requireNoError(c.t, os.RemoveAll(node.DataDirectory))
}

func (c *mixedCluster) hasRebuilt(id string) bool {
	process, err := c.GetProcess(id)
	requireNoError(c.t, err)
	contents, err := os.ReadFile(process.LogPath)
	requireNoError(c.t, err)
	return strings.Contains(string(contents), "snapshot received")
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
