package operations

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
)

func TestCallersWithoutCredentialsAreLimited(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{IsSecure: true, HasNoDelay: true})
	controller, node := h.Config.Controllers[0], h.Config.Nodes[0]
	h.waitForController(controller)
	h.checkAnonymousLimit(controller.StoreClient.Listen)
	h.checkAnonymousLimit(controller.StorePeer.Listen)
	h.checkFailedLoginLimit(node.Client.Address)
	for _, address := range []string{controller.Admin.Address, node.Admin.Address} {
		request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, "https://"+address+"/metrics", nil)
		h.check(err)
		request.SetBasicAuth("admin", "wrong")
		response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: h.NewClientTLS().RootCAs}}).RoundTrip(request)
		h.check(err)
		if response.Body.Close(); response.StatusCode != http.StatusUnauthorized || !response.Close {
			t.Errorf("address=%s sent status_code=%d and close=%t; expected 401 and the end of the connection", address, response.StatusCode, response.Close)
		}
	}
}

// checkAnonymousLimit expects a listener of the store to close the oldest of too many connections without a certificate.
func (h *harness) checkAnonymousLimit(address string) {
	const connectionCount = 1100
	var connections []net.Conn
	for range connectionCount {
		connection, err := new(net.Dialer).DialContext(h.ctx, "tcp", address)
		h.check(err)
		defer connection.Close()
		connections = append(connections, connection)
	}
	// The listener accepts this request after those connections.
	if statusCode := h.requestAs("c2", http.MethodGet, address+"/version"); statusCode != http.StatusOK {
		h.Errorf("address=%s sent status_code=%d to a controller; expected 200", address, statusCode)
	}
	h.check(connections[0].SetReadDeadline(time.Now().Add(2 * time.Second)))
	if _, err := io.ReadAll(connections[0]); errors.Is(err, os.ErrDeadlineExceeded) {
		h.Errorf("address=%s holds connection_count=%d without a certificate", address, connectionCount)
	}
}

// checkFailedLoginLimit expects failed logins to block their own connection, and no other.
func (h *harness) checkFailedLoginLimit(address string) {
	for _, failureCount := range []int{5, 4} {
		connection, err := redis.DialContext(h.ctx, "tcp", address, redis.DialUseTLS(true), redis.DialTLSConfig(h.NewClientTLS()))
		h.check(err)
		defer connection.Close()
		for index := range failureCount {
			h.check(errors.Join(connection.Send("AUTH", config.DefaultUser, fmt.Sprint("wrong", index)), connection.Send("RESET")))
		}
		h.check(connection.Send("AUTH", config.DefaultUser, h.ReadPassword(config.DefaultUser)))
		replies, err := redis.Values(redis.DoContext(connection, h.ctx, ""))
		h.check(err)
		reply, expected := fmt.Sprint(replies[len(replies)-1]), map[int]string{4: "OK", 5: "WRONGPASS"}[failureCount]
		if !strings.HasPrefix(reply, expected) {
			h.Errorf("a login after failure_count=%d got reply=%q; expected %s", failureCount, reply, expected)
		}
	}
}
