package channels

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/delivery"
)

// openStream asks s1-voter1 for a stream from shard 0 with the certificate of identity, and returns the status.
func (h *harness) openStream(identity string) int {
	h.Helper()
	caller, err := network.New(network.Options{TLSDirectory: h.Config.Security.TLSDirectory, Identity: identity, ClusterID: h.Config.ID})
	h.check(err)
	node, err := h.Config.FindNode("s1-voter1")
	h.check(err)
	request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, fmt.Sprintf("%s%s?source=0&destination=1", caller.URL(node.Admin.Address), delivery.Path), nil)
	h.check(err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"cascade-channel/1"}}
	response, err := caller.HTTPClient().Do(request)
	h.check(err)
	h.check(response.Body.Close())
	return response.StatusCode
}

// checkStreamAuthorization demotes a voter of shard 0.
func checkStreamAuthorization(t *testing.T, h *harness) {
	for _, identity := range []string{"s0-relay1", "s0-reader1", "s1-voter2", "c1", network.AdminIdentity, network.BackupIdentity} {
		if status := h.openStream(identity); status != http.StatusForbidden {
			t.Errorf("identity=%s has got status=%d, expected %d", identity, status, http.StatusForbidden)
		}
	}
	voter := "s0-voter2"
	if h.getPrimary(0) == voter {
		voter = "s0-voter1"
	}
	if status := h.openStream(voter); status != http.StatusSwitchingProtocols {
		t.Fatalf("identity=%s has got status=%d, expected %d", voter, status, http.StatusSwitchingProtocols)
	}
	h.run("set-role " + voter + " reader")
	for h.openStream(voter) != http.StatusForbidden {
		if !wakeup.Sleep(h.ctx, 20*time.Millisecond) {
			t.Fatalf("identity=%s can still deliver as a reader", voter)
		}
	}
}
