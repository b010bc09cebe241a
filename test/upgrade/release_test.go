//go:build upgrade

package upgrade

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
)

const (
	// releaseDirectoryVariable names a directory with cascade-COMMIT for each release. `.ci/run upgrade` sets it.
	releaseDirectoryVariable = "CASCADE_RELEASE_DIRECTORY"
	// These are the commits of the releases 0.1.0 to 0.5.0.
	firstRelease    = "cdf668b"
	secondRelease   = "7024824"
	thirdRelease    = "8207e64"
	previousRelease = "9663aa7"
	fifthRelease    = "1ed5403f"
	scenarioTimeout = 8 * time.Minute
)

// A stopped cluster upgrades from each of releases, and a running one from those of rollingFormatVersions.
var (
	releases              = []string{firstRelease, secondRelease, thirdRelease, previousRelease, fifthRelease}
	rollingFormatVersions = map[string]shard.FormatVersion{previousRelease: shard.FormatVersion4, fifthRelease: shard.FormatVersion5}
)

// mixedCluster is a dev cluster with TLS and accounts that an earlier release
// created. Each process runs the binary that a symbolic link with its ID names.
type mixedCluster struct {
	*devcluster.Cluster
	t                        *testing.T
	ctx                      context.Context
	release, current         string
	releaseFormatVersion     shard.FormatVersion
	directory, linkDirectory string
}

func findRelease(t *testing.T, commit string) string {
	directory := os.Getenv(releaseDirectoryVariable)
	if directory == "" {
		t.Fatalf("%s is not set; run `.ci/run upgrade`", releaseDirectoryVariable)
	}
	return filepath.Join(directory, "cascade-"+commit)
}

func startReleaseCluster(t *testing.T, commit string, devFlags ...string) *mixedCluster {
	t.Parallel()
	c := &mixedCluster{t: t, release: findRelease(t, commit), current: devtest.BuildBinary(t), directory: t.TempDir(), linkDirectory: t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	t.Cleanup(cancel)
	c.ctx, c.releaseFormatVersion = ctx, rollingFormatVersions[commit]
	c.prepareRelease(devFlags...)
	c.startCluster(c.release, false)
	return c
}

// prepareRelease lets the release write a cluster's files to c.directory.
func (c *mixedCluster) prepareRelease(devFlags ...string) {
	if c.release != findRelease(c.t, firstRelease) && c.release != findRelease(c.t, secondRelease) {
		// It would refuse ports that this process has reserved, and its own reservation ends when it exits.
		c.runCommand(c.release, append([]string{"dev", "--prepare", "--secure", "--no-delay", "--base-port", "0"}, devFlags...)...)
		shiftPorts(c.t, filepath.Join(c.directory, config.FileName), reservePorts(c.t))
	} else {
		c.runCommand(c.release, "dev", "--prepare", "--secure", "--no-delay", "--base-port", strconv.Itoa(reservePorts(c.t)))
	}
}

func (c *mixedCluster) startCluster(binary string, skipWait bool) {
	file, err := config.Load(filepath.Join(c.directory, config.FileName))
	requireNoError(c.t, err)
	for _, process := range file.ListProcesses() {
		c.installBinary(binary, process.ID)
	}
	c.Cluster = devtest.Start(c.t, devcluster.Options{Directory: c.directory, SkipWait: skipWait, CommandPrefix: func(process config.Process) []string {
		return []string{"sh", "-c", `shift; exec "$0" "$@"`, filepath.Join(c.linkDirectory, process.ID)}
	}})
}

// runOnRollingReleases runs test on a cluster of each release that upgrades without a stop.
func runOnRollingReleases(t *testing.T, test func(t *testing.T, c *mixedCluster)) {
	t.Parallel()
	for commit := range rollingFormatVersions {
		t.Run(commit, func(t *testing.T) { test(t, startReleaseCluster(t, commit)) })
	}
}

func (c *mixedCluster) formatVersionConflict() string {
	return fmt.Sprintf("which supports format_version=%d but not format_version=%d", c.releaseFormatVersion, shard.MaxFormatVersion)
}

// reservePorts returns the base port for a cluster of an earlier release, which ignores the reservations of other clusters.
// The range has room for 27 nodes.
func reservePorts(t *testing.T) int {
	return parsePort(devtest.Prepare(t, devcluster.Options{Directory: t.TempDir(), ShardCount: 3}).Nodes[0].Client.Address)
}

func parsePort(address string) int { return int(netip.MustParseAddrPort(address).Port()) }

// shiftPorts makes the ports of the cluster file at path start at basePort, and changes nothing else in it.
func shiftPorts(t *testing.T, path string, basePort int) {
	cluster, err := config.Load(path)
	requireNoError(t, err)
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	offset := basePort - parsePort(cluster.Nodes[0].Client.Address)
	shifted := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(string(contents), func(address string) string {
		return fmt.Sprint("127.0.0.1:", parsePort(address)+offset)
	})
	requireNoError(t, os.WriteFile(path, []byte(shifted), 0o600))
}

// installBinary takes effect at the next start of process id.
func (c *mixedCluster) installBinary(binary, id string) {
	link := filepath.Join(c.linkDirectory, id)
	requireNoError(c.t, os.RemoveAll(link))
	requireNoError(c.t, os.Symlink(binary, link))
}

func (c *mixedCluster) restartProcess(binary, id string) {
	c.t.Helper()
	c.installBinary(binary, id)
	requireNoError(c.t, c.Stop(id))
	requireNoError(c.t, c.StartProcesses(id))
}

func (c *mixedCluster) buildCommand(binary string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.ctx, binary, append(arguments, "--dir", c.directory)...)
}

func (c *mixedCluster) runCommand(binary string, arguments ...string) string {
	c.t.Helper()
	output, err := c.buildCommand(binary, arguments...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%s %v: %v\n%s", binary, arguments, err, output)
	}
	return string(output)
}

// expectFailure runs a command that must fail with expected in its output.
func (c *mixedCluster) expectFailure(expected, binary string, arguments ...string) {
	c.t.Helper()
	if output, err := c.buildCommand(binary, arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		c.t.Fatalf("%s %v gave error %v, expected %q in:\n%s", binary, arguments, err, expected, output)
	}
}

// restartOnThisBuild stops every process before it starts any on this build.
func (c *mixedCluster) restartOnThisBuild() {
	c.t.Helper()
	requireNoError(c.t, c.Stop(devcluster.TargetAll))
	for _, process := range c.Config.ListProcesses() {
		c.installBinary(c.current, process.ID)
	}
	requireNoError(c.t, c.StartProcesses(devcluster.TargetAll))
}

// rollOut moves processes to binary with `cascade rolling-restart`.
func (c *mixedCluster) rollOut(binary string, flags ...string) {
	c.t.Helper()
	script := fmt.Sprintf(`for id in $CASCADE_IDS; do
		ln -sf %q %q/$id
		for action in stop start; do %q dev fault --dir %q $action $id; done
	done`, binary, c.linkDirectory, c.current, c.directory)
	startedAt := time.Now()
	c.runCommand(c.current, append([]string{"rolling-restart", "--timeout", "1m", "--exec", script}, flags...)...)
	c.t.Logf("rolling-restart %v to is_release=%t took %v", flags, binary == c.release, time.Since(startedAt))
}

func (c *mixedCluster) waitForShard(isExpected func(adminapi.ShardStatus) bool) adminapi.ShardStatus {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	var status adminapi.ShardStatus
	_, err := c.WaitForShard(ctx, 0, func(latest adminapi.ShardStatus) bool {
		status = latest
		return isExpected(latest)
	})
	if err != nil {
		c.t.Fatalf("%v; format_version=%d format_detail=%q", err, status.FormatVersion, status.FormatDetail)
	}
	return status
}

// waitForDelay waits until status gives reason for keeping the previous format version.
func (c *mixedCluster) waitForDelay(reason string) adminapi.ShardStatus {
	c.t.Helper()
	return c.waitForShard(func(status adminapi.ShardStatus) bool {
		return status.Healthy && status.FormatVersion == c.releaseFormatVersion && strings.Contains(status.FormatDetail, reason)
	})
}

func (c *mixedCluster) waitForActivation() {
	c.t.Helper()
	c.waitForShard(func(status adminapi.ShardStatus) bool {
		return status.Healthy && status.FormatVersion == shard.MaxFormatVersion
	})
}

// failOver kills the primary, waits for a successor, and starts the old primary again.
func (c *mixedCluster) failOver() {
	c.t.Helper()
	isHealthy := func(status adminapi.ShardStatus) bool { return status.Healthy }
	old := c.waitForShard(isHealthy)
	requireNoError(c.t, c.Kill(old.Primary))
	c.waitForShard(func(status adminapi.ShardStatus) bool { return status.Writable && status.Primary != old.Primary })
	requireNoError(c.t, c.StartProcesses(old.Primary))
	c.waitForShard(isHealthy)
}
