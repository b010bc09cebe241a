//go:build knownissues

package knownissues

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

const (
	scenarioTimeout = 90 * time.Second
	pollInterval    = 20 * time.Millisecond
)

var expectFailure = knownissuetest.ExpectFailure

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a cluster whose automatic failover is paused, so that only the test changes its primary.
type fixture struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

func startFixture(t *testing.T) *fixture { return startConfiguredFixture(t, devcluster.Options{}) }

func startConfiguredFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Parallel()
	options.HasNoDelay, options.Role = true, config.RoleReadWrite
	cluster := devtest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: cluster, t: t, ctx: ctx}
	f.runOperation(adminapi.KindPause)
	return f
}

func (f *fixture) runOperation(kind adminapi.Kind) {
	f.t.Helper()
	requireNoError(f.t, f.ExecuteUntilDone(f.ctx, adminapi.Request{Kind: kind, Shard: new(0)}))
}

func (f *fixture) getPrimary() config.Node {
	f.t.Helper()
	primary, err := f.WaitForPrimary(f.ctx, 0)
	requireNoError(f.t, err)
	return primary
}

func (f *fixture) connectClient(options client.Options) *client.Client {
	f.t.Helper()
	options.Addresses = f.ListClientAddresses()
	connected, err := client.Connect(f.ctx, options)
	requireNoError(f.t, err)
	f.t.Cleanup(connected.Close)
	return connected
}

// connection neither retries nor follows redirects.
type connection struct {
	redis.Conn
	t *testing.T
}

func (f *fixture) dialAddress(address string, options ...redis.DialOption) connection {
	f.t.Helper()
	dialed, err := redis.DialContext(f.ctx, "tcp", address, append(options, redis.DialReadTimeout(scenarioTimeout))...)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = dialed.Close() })
	return connection{dialed, f.t}
}

// sendCommand takes arguments that are separated by spaces, and returns the text of the reply, which may be an error.
func (c connection) sendCommand(command string) string {
	c.t.Helper()
	words := strings.Split(command, " ")
	reply, err := c.Do(words[0], redis.Args{}.AddFlat(words[1:])...)
	if refusal, isReply := errors.AsType[redis.Error](err); isReply {
		return string(refusal)
	}
	requireNoError(c.t, err)
	if value, isBulk := reply.([]byte); isBulk {
		return string(value)
	}
	return fmt.Sprint(reply)
}
