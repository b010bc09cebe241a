//go:build knownissues

package knownissues

import (
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

// Storage may take three quarters of memory_budget. It is empty here, so the process must fit into the rest.
func TestConnectionsStayWithinMemoryBudget(t *testing.T) {
	const budget, heapReserve, batchSize = 1 << 30, 1 << 28, 1000
	f := startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.Settings.MemoryBudget = budget }})
	primary, connectionCount := f.getPrimary(), 0
	size := f.readResidentSize(primary)
	if size > heapReserve {
		t.Fatalf("resident_size=%d without connections, expected at most %d", size, heapReserve)
	}
	for ; size <= heapReserve && connectionCount+batchSize < f.Config.Settings.MaxConnections; size = f.readResidentSize(primary) {
		for range batchSize {
			if reply := f.dialAddress(primary.Client.Address).sendCommand("EXISTS key"); reply != "0" {
				t.Fatalf("reply=%q, expected 0", reply)
			}
		}
		connectionCount += batchSize
	}
	expectFailure(t, size > heapReserve, "resident_size=%d with connection_count=%d, expected at most %d beside storage", size, connectionCount, heapReserve)
}

func (f *fixture) readResidentSize(node config.Node) uint64 {
	f.t.Helper()
	status, err := nodeapi.NewClient(f.Network.HTTPClient(), f.Network.URL).GetStatus(f.ctx, node.Admin.Address)
	requireNoError(f.t, err)
	return status.Counters.RSSBytes
}
