//go:build knownissues

package knownissues

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/testing/devcluster"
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
