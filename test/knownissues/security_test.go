//go:build knownissues

package knownissues

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestFailedLoginsAreLimitedAcrossConnections(t *testing.T) {
	const attemptCount = 200
	f := startConfiguredFixture(t, devcluster.Options{IsSecure: true})
	address := f.getPrimary().Client.Address
	sendLogin := func(password string) string {
		return f.dialAddress(address, redis.DialUseTLS(true), redis.DialTLSConfig(f.NewClientTLS())).sendCommand("AUTH " + config.DefaultUser + " " + password)
	}
	failureCount := 0
	for failureCount < attemptCount && strings.HasPrefix(sendLogin(fmt.Sprint("wrong", failureCount)), "WRONGPASS ") {
		failureCount++
	}
	reply := sendLogin(f.ReadPassword(config.DefaultUser))
	expectFailure(t, failureCount == attemptCount && reply == "OK", "a login after failure_count=%d from one address got reply=%q", failureCount, reply)
}

func TestRemovedNodeCannotReadRoute(t *testing.T) {
	const removedID = "s0-reader1"
	f := startConfiguredFixture(t, devcluster.Options{IsSecure: true})
	requireNoError(t, f.ExecuteUntilDone(f.ctx, adminapi.Request{Kind: adminapi.KindRemoveNode, Nodes: []string{removedID}}))
	access, err := network.New(network.Options{TLSDirectory: f.Config.Security.TLSDirectory, Identity: removedID})
	requireNoError(t, err)
	defer access.HTTPClient().CloseIdleConnections()
	address := f.getPrimary().Admin.Address
	getStatusCode := func(path string) int {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "https://"+address+path, nil)
		requireNoError(t, err)
		response, err := access.HTTPClient().Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for getStatusCode("/v1/status") != http.StatusForbidden {
		time.Sleep(pollInterval)
	}
	statusCode := getStatusCode(nodeapi.RoutePath)
	expectFailure(t, statusCode == http.StatusOK, "the removed node got status_code=%d, expected 403", statusCode)
}

// The test connects as a node does, and rewrites a reader's boot record. An embedded member allows 4 MiB, and then 256 KiB a second.
func TestNodeCannotFillExternalStore(t *testing.T) {
	const valueSize, maxBurstSize, maxRate = 1 << 20, 4 << 20, 256 << 10
	storeCluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, storeCluster, 0)
	f := startConfiguredFixture(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.ExternalStore = storeCluster.ListStoreAddresses() }})
	store, err := clientv3.New(clientv3.Config{Endpoints: f.Config.ListStoreAddresses(), Context: f.ctx})
	requireNoError(t, err)
	defer store.Close()
	storedSize, startedAt := 0, time.Now()
	for float64(storedSize) <= 2*maxBurstSize+maxRate*time.Since(startedAt).Seconds() {
		if _, err = store.Put(f.ctx, "/cascade/v1/"+f.Config.ID+"/boot/0/s0-reader1", strings.Repeat(" ", valueSize)); err != nil {
			break
		}
		storedSize += valueSize
	}
	expectFailure(t, err == nil, "the store accepted size=%d in elapsed=%s with error=%v, expected a refusal", storedSize, time.Since(startedAt), err)
}
