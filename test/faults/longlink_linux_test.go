//go:build faults

package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/devtools/emulation/packetlink"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/testing/skiptest"
)

// The tests in this file send real packets over a lossy link, between hosts that allow only CUBIC.

// lossyLink carries about 150 kB/s under CUBIC, a sixth of the tests' load.
var lossyLink = packetlink.Conditions{Delay: 70 * time.Millisecond, LossPercent: 1}

// distantDeployment is a cluster with TLS, under load, whose relay is beyond a link.
type distantDeployment struct {
	t                 *testing.T
	link              *packetlink.Link
	binary, directory string
}

func startDistantDeployment(t *testing.T, conditions packetlink.Conditions) *distantDeployment {
	t.Parallel()
	link, err := packetlink.Open(conditions)
	if err != nil {
		skiptest.SkipUnsupported(t, "this test needs root and the ip command: %v", err)
	}
	t.Cleanup(link.Close)
	d := &distantDeployment{t: t, link: link, binary: devtest.BuildBinary(t), directory: t.TempDir()}
	voters := fmt.Sprintf("home/a/a1=%s,home/b/b1=%s,home/c/c1=%s", link.Near.GetAddress(0), link.Near.GetAddress(1), link.Near.GetAddress(2))
	d.run("init", "--voter", voters, "--controller", voters, "--relay", "west/west-a/w1="+link.Far.GetAddress(0))
	path := filepath.Join(d.directory, config.FileName)
	cluster, err := config.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, controller := range cluster.Controllers {
		d.start(link.Near, "controller", "--config", path, "--id", controller.ID)
	}
	for _, node := range cluster.Nodes {
		d.start(map[string]*packetlink.Host{"home": link.Near, "west": link.Far}[node.Region], "node", "--config", path, "--id", node.ID)
	}
	d.run("bootstrap")
	d.start(link.Near, "bench", "--dir", d.directory, "--rate", "4000", "--accounts", "1000", "--token-reads", "0", "--duration", "3m")
	return d
}

func (d *distantDeployment) start(host *packetlink.Host, arguments ...string) {
	command := exec.CommandContext(d.t.Context(), d.binary, arguments...)
	var output strings.Builder
	command.Stderr = &output
	if err := host.Run(command.Start); err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() {
		if _ = command.Wait(); d.t.Failed() {
			d.t.Logf("output of cascade %v:\n%s", arguments, &output)
		}
	})
}

func (d *distantDeployment) run(arguments ...string) (output []byte) {
	command := exec.CommandContext(d.t.Context(), d.binary, append(arguments, "--dir", d.directory)...)
	command.Stderr = os.Stderr
	if err := d.link.Near.Run(func() (err error) { output, err = command.Output(); return err }); err != nil {
		d.t.Fatalf("cascade %v: %v", arguments, err)
	}
	return output
}

func (d *distantDeployment) waitForStatus(description string, isExpected func(adminapi.ShardStatus) bool) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		var status adminapi.Status
		if err := json.Unmarshal(d.run("status", "--json"), &status); err != nil {
			d.t.Fatal(err)
		}
		if isExpected(status.Shards[0]) {
			return
		}
		if time.Now().After(deadline) {
			d.t.Fatalf("timed out waiting until %s; warnings=%q", description, status.Shards[0].Warnings)
		}
	}
}

// waitUntilRelayKeepsUp waits until the relay is within a second of a load that has run for five.
func (d *distantDeployment) waitUntilRelayKeepsUp() {
	d.waitForStatus("the relay keeps up", func(status adminapi.ShardStatus) bool {
		ends := map[shard.Role]gtid.Sequence{}
		for _, node := range status.Nodes {
			ends[node.Role] = node.GTIDSet.Last().Sequence
		}
		return ends[shard.RolePrimary] > 20_000 && ends[shard.RoleRelay]+4000 > ends[shard.RolePrimary]
	})
}

func TestRelayKeepsUpOverLossyLink(t *testing.T) {
	startDistantDeployment(t, lossyLink).waitUntilRelayKeepsUp()
}

func TestBlockedUDPIsReportedUntilFirewallOpens(t *testing.T) {
	firewalled := lossyLink
	firewalled.DropsUDP = true
	d := startDistantDeployment(t, firewalled)
	d.waitForStatus("a warning names the link and its cause", func(status adminapi.ShardStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool {
			return strings.Contains(warning, "the link from") && strings.Contains(warning, "firewall")
		})
	})
	d.link.SetConditions(lossyLink)
	d.waitUntilRelayKeepsUp()
}
