package controller

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

const pauseBody = `{"id": "pause", "kind": "pause", "shard": 0}`

// apiCase is a request to a controller on loopback and the status code that it must get.
type apiCase struct {
	name, account, method, path, body string
	headers                           map[string]string
	expectedCode                      int
}

func (c apiCase) check(t *testing.T, cluster *config.Cluster) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), c.method, "http://"+cluster.Controllers[0].Admin.Address+c.path, strings.NewReader(c.body))
	if err != nil {
		t.Fatal(err)
	}
	if c.account != "" {
		request.SetBasicAuth(c.account, c.account+"-password")
	}
	for name, value := range c.headers {
		request.Header.Set(name, value)
	}
	request.Host = c.headers["Host"]
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != c.expectedCode {
		t.Errorf("%s: status=%d body=%s err=%v; expected status=%d", c.name, response.StatusCode, body, err, c.expectedCode)
	}
	return string(body)
}

func TestRolesAndCrossSiteRequests(t *testing.T) {
	cluster := newSmallCluster(t, 1)
	cluster.Security.Operators = config.Accounts{
		{Name: "alice", Role: config.RoleOperator, PasswordSHA256: config.HashPassword("alice-password")},
		{Name: "bob", Role: config.RoleViewer, PasswordSHA256: config.HashPassword("bob-password")},
		{Name: "carol", Role: config.RoleOperator, PasswordSHA256: config.HashPassword("another-password")},
	}
	s := startSimulation(t, cluster, &http.Client{Transport: network.WithBasicAuth(http.DefaultTransport, "alice", "alice-password")})
	for _, testCase := range []apiCase{
		{"health is public", "", "GET", "/healthz", "", nil, 200},
		{"readiness is public", "", "GET", "/readyz", "", nil, 200},
		{"status needs an account", "", "GET", "/v1/status", "", nil, 401},
		{"metrics need an account", "", "GET", "/metrics", "", nil, 401},
		{"wrong password", "carol", "GET", "/v1/status", "", nil, 401},
		{"unknown token", "", "GET", "/v1/status", "", map[string]string{"Authorization": "Bearer unknown"}, 401},
		{"a session needs the password", "carol", "POST", "/v1/session", "", nil, 401},
		{"invalid time", "bob", "GET", "/v1/events?since=today", "", nil, 400},
		{"viewer reads", "bob", "GET", "/v1/events", "", nil, 200},
		{"viewer previews", "bob", "POST", "/v1/operations", `{"kind": "pause", "shard": 0, "dry_run": true}`, nil, 200},
		{"viewer cannot change", "bob", "POST", "/v1/operations", pauseBody, nil, 403},
		{"viewer cannot cancel", "bob", "POST", "/v1/operations/pause/cancel", "", nil, 403},
		{"cross-site request", "alice", "POST", "/v1/operations", pauseBody, map[string]string{"Sec-Fetch-Site": "cross-site"}, 403},
		{"foreign origin", "alice", "POST", "/v1/operations", pauseBody, map[string]string{"Origin": "https://other.example"}, 403},
		{"none of those was accepted", "bob", "GET", "/v1/operations/pause", "", nil, 404},
		{"misspelled field", "alice", "POST", "/v1/operations", `{"id": "x", "kind": "pause", "shard": 0, "dryrun": true}`, nil, 400},
		{"invalid parameter", "alice", "GET", "/v1/status?shard=-1", "", nil, 400},
		{"operator changes", "alice", "POST", "/v1/operations", pauseBody, map[string]string{"Sec-Fetch-Site": "same-origin"}, 200},
	} {
		testCase.check(t, cluster)
	}
	if operation, err := s.client.GetOperation(s.ctx, "pause"); err != nil || operation.Actor != "alice" {
		t.Errorf("GetOperation() = %+v, %v; expected actor alice", operation, err)
	}
	s.waitUntil("the metrics to show the pause", func() bool {
		metrics := apiCase{"metrics", "bob", "GET", "/metrics", "", nil, 200}.check(t, cluster)
		return strings.Contains(metrics, `cascade_controller_shard_paused{shard="0"} 1`)
	})
}

func TestForeignHostIsRefusedWithoutAccounts(t *testing.T) {
	cluster := newSmallCluster(t, 1)
	startSimulation(t, cluster, nil)
	apiCase{"own name", "", "GET", "/v1/status", "", map[string]string{"Host": "localhost:1"}, 200}.check(t, cluster)
	apiCase{"foreign name", "", "GET", "/v1/status", "", map[string]string{"Host": "other.example"}, 403}.check(t, cluster)
}
