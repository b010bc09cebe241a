package devcluster_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestPortsAreReservedBeforeNodesListen(t *testing.T) {
	binary := devtest.BuildBinary(t)
	cluster, err := devcluster.Prepare(devcluster.Options{Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(cluster.Nodes[0].Client.Address)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binary, "dev", "--dir", t.TempDir(), "--base-port", port)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	if output, err := command.CombinedOutput(); !strings.Contains(string(output), "another dev cluster has reserved") {
		t.Errorf("a second cluster at base_port=%s ended with error=%v and output=%q, expected a refusal", port, err, output)
	}
}
