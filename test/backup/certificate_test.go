package backup_test

import (
	"net/http"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func TestBackupCertificateReadsNothingFromTheStore(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{IsSecure: true})
	access, err := network.New(network.Options{TLSDirectory: cluster.Config.Security.TLSDirectory, Identity: network.BackupIdentity})
	requireNoError(t, err)
	controller := cluster.Config.Controllers[0]
	clientURL, peerURL := access.URL(controller.StoreClient.Address), access.URL(controller.StorePeer.Address)
	for _, url := range []string{clientURL + "/metrics", clientURL + "/debug/vars", peerURL + "/members"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		requireNoError(t, err)
		response, err := access.HTTPClient().Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusForbidden {
			t.Errorf("GET %s has status=%d, expected 403", url, response.StatusCode)
		}
	}
}
