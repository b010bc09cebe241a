//go:build upgrade

package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestStoppedClusterStartsOnThisBuild(t *testing.T) {
	t.Parallel()
	for _, commit := range releases {
		t.Run(commit+"/stopped", func(t *testing.T) {
			startReleaseCluster(t, commit).upgradeStopped(devcluster.ActionStop, false)
		})
		t.Run(commit+"/power loss, without the primary and a reader", func(t *testing.T) {
			startReleaseCluster(t, commit).upgradeStopped(devcluster.ActionPowerLoss, true)
		})
	}
}

// upgradeStopped ends every process by action, and starts the cluster on this build.
func (c *mixedCluster) upgradeStopped(action devcluster.Action, hasMissingNodes bool) {
	c.writeSampleData("first")
	c.failOver()
	c.writeSampleData("second")
	expected := c.readKeys("*")
	var missingIDs []string
	if status := c.waitForShard(func(status adminapi.ShardStatus) bool { return status.Healthy }); hasMissingNodes {
		missingIDs = []string{status.Primary, "s0-reader1"}
	}
	_, err := c.Inject(devcluster.Fault{Action: action, Targets: []string{devcluster.TargetAll}})
	requireNoError(c.t, err)

	var presentIDs []string
	for _, process := range c.Config.ListProcesses() {
		if c.installBinary(c.current, process.ID); !slices.Contains(missingIDs, process.ID) {
			presentIDs = append(presentIDs, process.ID)
		}
	}
	requireNoError(c.t, c.StartProcesses(presentIDs...))
	c.waitForShard(func(status adminapi.ShardStatus) bool { return status.Writable })
	c.expectKeys("*", expected)
	c.writeSampleData("first") // No payment executes again.
	c.expectKeys("*", expected)
	c.writeSampleData("third")
	expected = c.readKeys("*")

	requireNoError(c.t, c.StartProcesses(devcluster.TargetAll))
	c.waitForActivation()
	c.failOver()
	c.expectKeys("*", expected)
	c.runCommand(c.current, "verify")
	for _, node := range c.Config.Nodes {
		if _, err := os.Stat(filepath.Join(node.DataDirectory, "quarantine")); err == nil || c.hasRebuilt(node.ID) {
			c.t.Errorf("node=%s did not keep its data", node.ID)
		}
	}
}

func (c *mixedCluster) hasRebuilt(id string) bool {
	process, err := c.GetProcess(id)
	requireNoError(c.t, err)
	contents, err := os.ReadFile(process.LogPath)
	requireNoError(c.t, err)
	return strings.Contains(string(contents), "snapshot received")
}

func TestBackupOfReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for _, commit := range releases {
		t.Run(commit, func(t *testing.T) {
			c, location := startReleaseCluster(t, commit), t.TempDir()
			c.backUpSampleData(c.release, location, "snapshot")
			c.failOver()
			c.backUpSampleData(c.release, location, "log")
			c.restoreAndCompare(location)
		})
	}
}

func TestRestoredClusterRollsBackWhileFormatIsHeld(t *testing.T) {
	runOnRollingReleases(t, func(t *testing.T, c *mixedCluster) {
		location := t.TempDir()
		c.backUpSampleData(c.release, location, "snapshot")
		c.Close()
		c.directory = t.TempDir()
		c.prepareRelease()
		c.startCluster(c.current, true)
		for _, node := range c.Config.Nodes {
			requireNoError(t, c.Kill(node.ID))
			c.eraseData(node.ID)
		}
		c.runCommand(c.current, "restore", "--from", location)
		for status, _ := c.Admin.GetStatus(c.ctx); status.Leader == ""; status, _ = c.Admin.GetStatus(c.ctx) {
			requireNoError(t, c.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
		c.runCommand(c.current, "hold-format")
		requireNoError(t, c.StartProcesses(devcluster.TargetAll))
		requireNoError(t, c.Bootstrap(c.ctx))
		c.waitForDelay("on hold")
		c.writeSampleData("restored")
		expected := c.readKeys("*")

		c.rollOut(c.release)
		c.failOver()
		c.expectKeys("*", expected)
		c.runCommand(c.release, "verify")
	})
}

func TestBackupOfReleaseIsContinued(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{secondRelease, thirdRelease, previousRelease, fifthRelease} {
		t.Run(commit, func(t *testing.T) {
			c, location := startReleaseCluster(t, commit), t.TempDir()
			c.backUpSampleData(c.release, location, "snapshot")
			if rollingFormatVersions[commit] != 0 {
				c.rollOut(c.current)
			} else {
				c.restartOnThisBuild()
			}
			c.waitForActivation()
			c.backUpSampleData(c.current, location, "log")
			c.restoreAndCompare(location)
		})
	}
}

func (c *mixedCluster) backUpSampleData(binary, location, tag string) {
	c.writeSampleData(tag)
	c.runCommand(binary, "verify") // Every possible donor then has the last write.
	c.runCommand(binary, "backup", "--to", location)
}

// restoreAndCompare replaces the cluster by one of this build, from the backup at location.
func (c *mixedCluster) restoreAndCompare(location string) {
	expected := c.readKeys("*")
	c.Close()
	c.directory = c.t.TempDir()
	devtest.Prepare(c.t, devcluster.Options{Directory: c.directory, IsSecure: true, HasNoDelay: true})
	c.runCommand(c.current, "restore", "--from", location)
	c.Cluster = devtest.Start(c.t, devcluster.Options{Directory: c.directory})
	c.expectKeys("*", expected)
	c.writeSampleData("log") // No payment executes again.
	c.expectKeys("*", expected)
	c.runCommand(c.current, "verify")
}
