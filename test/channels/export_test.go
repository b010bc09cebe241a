//go:build faults

package channels

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/cascade/client"
	"example.com/cascade/internal/tools/exporter"
	"example.com/cascade/internal/tools/ledgerfile"
)

// exportLedger calls onScan once the export has read its first page.
func (h *harness) exportLedger(onScan func()) (exporter.Manifest, error) {
	directory, runOnce := filepath.Join(h.TempDir(), "export"), sync.OnceFunc(onScan)
	manifest, err := exporter.Run(h.ctx, exporter.Options{
		Directory: directory, Format: ledgerfile.FormatCSV, OnProgress: func(string, int64, int64) { runOnce() },
		Connect: func(ctx context.Context) (*client.Client, error) {
			return client.Connect(ctx, client.Options{Addresses: h.ListClientAddresses()})
		},
	})
	if files, _ := os.ReadDir(directory); err != nil && len(files) > 0 {
		h.Errorf("an export with error=%v has left files=%v", err, files)
	}
	return manifest, err
}

func TestExportFailsFromForcedFailoverUntilRepair(t *testing.T) {
	t.Parallel()
	l := startLostFork(t)
	lostVoters, survivors := l.listNodes(0, "home"), l.listNodes(0, "east")
	l.expect(formatPayment("kept", l.kept, l.other, 1), "[ok", "[duplicate")
	l.run("verify") // It waits for every replica.
	_, err := l.exportLedger(func() {
		l.check(l.Partition(lostVoters, survivors))
		l.expect(formatPayment("lost", l.kept, l.other, 10), "[ok", "[duplicate")
		l.check(l.PowerLoss(lostVoters...))
		l.check(l.Heal())
		l.forceFailover(0, lostVoters)
	})
	if err == nil {
		t.Error("an export across a forced failover has succeeded")
	}
	if _, err := l.exportLedger(func() {}); err == nil || !strings.Contains(err.Error(), "channel=0->1 lacks the debits") {
		t.Errorf("an export before the repair has error=%v, expected one that names the channel", err)
	}
	l.run("reconcile --repair")
	manifest, err := l.exportLedger(func() {})
	if l.check(err); manifest.Totals[""].Balance.Int64() != 300 || manifest.PaymentCount != 2 {
		t.Errorf("manifest=%+v has total=%+v, expected a balance of 300 and 2 payments", manifest, manifest.Totals[""])
	}
}
