package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

type service struct{ http.Handler }

// send repeats a request while its outcome is unknown or pending, unless that is expected.
func (s service) send(t *testing.T, method, path, body string, expectedStatus int) string {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		response := httptest.NewRecorder()
		s.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)))
		if response.Code == expectedStatus {
			return strings.TrimSpace(response.Body.String())
		}
		if response.Code != http.StatusServiceUnavailable && response.Code != http.StatusAccepted || time.Now().After(deadline) {
			t.Fatalf("%s %s: status=%d body=%q, expected status=%d", method, path, response.Code, response.Body, expectedStatus)
		}
	}
}

func (s service) sendPayment(t *testing.T, p payment, expectedStatus int) (result receipt) {
	t.Helper()
	encoded, _ := json.Marshal(p)
	body := s.send(t, http.MethodPut, "/payments/"+p.ID, string(encoded), expectedStatus)
	if err := json.Unmarshal([]byte(body), &result); err != nil && expectedStatus == http.StatusOK {
		t.Fatal(err)
	}
	return result
}

func (s service) expectBalance(t *testing.T, target account, token string, expected int) {
	t.Helper()
	if actual := s.send(t, http.MethodGet, fmt.Sprintf("/accounts/%s?token=%s", target, token), "", http.StatusOK); !strings.Contains(actual, fmt.Sprintf(`"Available":%d,`, expected)) {
		t.Errorf("account=%s has state=%s, expected available=%d", target, actual, expected)
	}
}

// waitForStatement takes the amounts of the lines, newest first.
func (s service) waitForStatement(t *testing.T, target account, expected ...int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var actual client.StatementPage
		err := json.Unmarshal([]byte(s.send(t, http.MethodGet, fmt.Sprintf("/accounts/%s/statement", target), "", http.StatusOK)), &actual)
		if slices.EqualFunc(actual.Lines, expected, func(line client.StatementLine, amount int64) bool { return line.Amount == amount }) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("account=%s has statement=%+v error=%v, expected amounts=%v", target, actual, err, expected)
		}
	}
}

func newPayment(from, to account, amount int64) payment {
	return payment{ID: client.NewPaymentID(), From: from, To: to, Amount: amount}
}

func TestPaymentsService(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, IsSecure: true, Configure: func(cluster *config.Cluster) {
		cluster.Settings.PaymentIDs = config.PaymentIDsUUIDv7
	}})
	// The service writes to the primaries and reads from the distant region's readers.
	cascade, err := client.Connect(t.Context(), client.Options{
		Addresses: cluster.ListClientAddresses(), Region: "east",
		TLS: cluster.NewClientTLS(), Username: config.DefaultUser, Password: cluster.ReadPassword(config.DefaultUser),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cascade.Close()
	api := service{newHandler(ledger{cascade})}
	api.send(t, http.MethodPut, "/accounts/bank", "", http.StatusOK)
	const ann, shop, carol, bob, eve, absent account = "ann", "shop", "carol", "bob", "eve", "dan"
	for name, shard := range map[account]int{ann: 0, shop: 0, carol: 0, bob: 1, eve: 1, absent: 1} {
		if cascade.ShardIndex(name.formatKey()) != shard {
			t.Fatalf("account=%s is not on shard=%d", name, shard)
		}
		if name != absent {
			api.send(t, http.MethodPut, fmt.Sprint("/accounts/", name), "", http.StatusOK)
			api.expectBalance(t, name, api.sendPayment(t, newPayment(bank, name, 100), http.StatusOK).ToToken, 100)
		}
	}

	t.Run("each payment applies once, and appears in the statements", func(t *testing.T) {
		local, remote, refunded := newPayment(ann, shop, 30), newPayment(ann, bob, 20), newPayment(ann, absent, 1)
		for range 2 {
			api.expectBalance(t, shop, api.sendPayment(t, local, http.StatusOK).ToToken, 130)
			api.expectBalance(t, bob, api.sendPayment(t, remote, http.StatusOK).ToToken, 120)
			api.sendPayment(t, refunded, http.StatusPaymentRequired)
		}
		api.sendPayment(t, payment{remote.ID, ann, shop, 20, false}, http.StatusConflict)
		api.sendPayment(t, newPayment(ann, bob, 51), http.StatusPaymentRequired)
		api.sendPayment(t, newPayment(ann, bob, -1), http.StatusBadRequest)
		api.sendPayment(t, newPayment("a}b", bob, 1), http.StatusBadRequest)
		api.sendPayment(t, payment{"p1", ann, bob, 1, false}, http.StatusBadRequest)
		last := newPayment(ann, bob, 50)
		api.send(t, http.MethodPut, "/holds/"+last.ID, `{"from": "ann", "amount": 50}`, http.StatusOK)
		api.sendPayment(t, newPayment(ann, bob, 1), http.StatusPaymentRequired)
		last.IsCapture = true
		api.expectBalance(t, ann, api.sendPayment(t, last, http.StatusOK).FromToken, 0)
		api.waitForStatement(t, ann, -50, 1, -1, -20, -30, 100)
		api.waitForStatement(t, bob, 50, 20, 100)
	})

	t.Run("a pending payment completes without the service", func(t *testing.T) {
		var voters []string
		for _, node := range cluster.Config.Nodes {
			if node.Shard == 1 && node.Region == "home" {
				voters = append(voters, node.ID)
			}
		}
		if err := cluster.Kill(voters...); err != nil {
			t.Fatal(err)
		}
		pending := newPayment(carol, eve, 10)
		api.sendPayment(t, pending, http.StatusAccepted)
		primary, err := cluster.WaitForPrimary(t.Context(), 0)
		if err := errors.Join(err, cluster.Kill(primary.ID), cluster.StartProcesses(voters...)); err != nil {
			t.Fatal(err)
		}
		api.waitForStatement(t, eve, 10, 100)
		result := api.sendPayment(t, pending, http.StatusOK)
		api.expectBalance(t, carol, result.FromToken, 90)
		api.expectBalance(t, eve, result.ToToken, 110)
	})
}
