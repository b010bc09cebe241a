//go:build faults

package faults

import (
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

// emptyRegion stops the relay and its readers, destroys their disks, and waits until they need a snapshot.
func emptyRegion(t *testing.T) (r *faulttest.Run, region []string) {
	options := configureCluster(func(cluster *config.Cluster) {
		shortenLog(cluster)
		cluster.Settings.CatchUpBandwidth = 3 * config.MiB
	})
	options.MemoSize, options.CoreCount = 2000, 8
	r = faulttest.Start(t, options)
	region = []string{faulttest.Relay, faulttest.Reader, faulttest.OtherReader}
	for _, id := range region {
		r.DestroyDisk(id)
	}
	for _, node := range r.ListNodes() {
		if !slices.Contains(region, node.ID) {
			r.WaitUntil(node.ID+" has purged much of its log", func() bool { return r.GetStatus(node.ID).LogBase > 17_000 })
		}
	}
	return r, region
}

func TestRegionRefillsThroughOneChainDespiteDonorDeath(t *testing.T) {
	r, region := emptyRegion(t)
	r.Require(r.StartProcesses(region...))
	for _, id := range region {
		r.WaitUntil(id+" receives a snapshot", func() bool { return len(r.SearchLog(id, "snapshot started")) > 0 })
	}
	if lines := r.SearchLog(faulttest.Relay, "snapshot received"); len(lines) > 0 {
		t.Errorf("the readers started only after the relay had logged %q", lines)
	}
	for _, node := range r.ListNodes() {
		if strings.Contains(r.SearchLog(faulttest.Relay, "snapshot started")[0], node.Admin.Address) {
			r.Require(r.Kill(node.ID))
		}
	}
	for _, id := range region {
		r.WaitUntil(id+" has its snapshot", func() bool { return len(r.SearchLog(id, "snapshot received")) > 0 })
	}
	for _, id := range region[1:] {
		for _, line := range r.SearchLog(id, "snapshot started") {
			if !slices.ContainsFunc(region, func(donorID string) bool { return strings.Contains(line, r.GetNode(donorID).Admin.Address) }) {
				t.Errorf("reader=%s crossed the long link: %s", id, line)
			}
		}
	}
	r.Finish()
}

func TestSlowChainKeepsItsLogAfterTheRelaysInstallation(t *testing.T) {
	r, region := emptyRegion(t)
	readers := region[1:]
	r.ImpairLink(faulttest.Relay, readers, devcluster.Link{BytesPerSecond: 800_000})
	r.Require(r.StartProcesses(region...))
	r.WaitUntil("the relay has its snapshot", func() bool { return len(r.SearchLog(faulttest.Relay, "snapshot received")) > 0 })
	primary := r.WaitForPrimary().ID
	// 6,000 memos are three times log_retention.
	sequence := r.GetStatus(primary).Commit + 6_000
	r.WaitUntil("the relay has committed more than it retains", func() bool { return r.GetStatus(faulttest.Relay).Commit > sequence })
	for _, id := range readers {
		if lines := r.SearchLog(id, "snapshot received"); len(lines) > 0 {
			t.Fatalf("reader=%s was not slower than the relay: %q", id, lines)
		}
	}
	r.ImpairLink(faulttest.Relay, readers, devcluster.Link{})
	for _, id := range readers {
		r.WaitUntil(id+" has its snapshot", func() bool { return len(r.SearchLog(id, "snapshot received")) > 0 })
		if lines := r.SearchLog(id, "snapshot interrupted"); len(lines) > 0 {
			t.Errorf("reader=%s repeated its snapshot: %q", id, lines)
		}
	}
	r.Finish()
}
