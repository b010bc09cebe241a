package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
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
	if actual := s.send(t, http.MethodGet, fmt.Sprintf("/accounts/%s/balance?token=%s", target, token), "", http.StatusOK); actual != fmt.Sprint(expected) {
		t.Errorf("account=%s has balance=%s, expected %d", target, actual, expected)
	}
}

// waitForStatement ignores the order of entries, whose times may be equal.
func (s service) waitForStatement(t *testing.T, target account, expected ...entry) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var actual []entry
		err := json.Unmarshal([]byte(s.send(t, http.MethodGet, fmt.Sprintf("/accounts/%s/statement", target), "", http.StatusOK)), &actual)
		if len(actual) == len(expected) && !slices.ContainsFunc(expected, func(e entry) bool { return !slices.Contains(actual, e) }) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("account=%s has statement=%+v error=%v, expected %+v", target, actual, err, expected)
		}
	}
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
	for shard := range cascade.ShardCount() {
		go writeStatements(t.Context(), cascade, shard)
	}
	api := service{newHandler(&ledger{cascade})}
	const ann, shop, carol, bob, eve, absent account = "ann", "shop", "carol", "bob", "eve", "dan"
	for name, shard := range map[account]int{ann: 0, shop: 0, carol: 0, bob: 1, eve: 1, absent: 1} {
		if cascade.ShardIndex(name.formatBalanceKey()) != shard {
			t.Fatalf("account=%s is not on shard=%d", name, shard)
		}
		if name != absent {
			api.send(t, http.MethodPut, fmt.Sprint("/accounts/", name), `{"balance": 100}`, http.StatusOK)
		}
	}

	t.Run("each payment applies once, and appears in the statements", func(t *testing.T) {
		local, remote, refunded := payment{client.NewPaymentID(), ann, shop, 30}, payment{client.NewPaymentID(), ann, bob, 20}, payment{client.NewPaymentID(), ann, absent, 1}
		for range 2 {
			api.expectBalance(t, shop, api.sendPayment(t, local, http.StatusOK).ToToken, 130)
			api.expectBalance(t, bob, api.sendPayment(t, remote, http.StatusOK).ToToken, 120)
			api.sendPayment(t, refunded, http.StatusPaymentRequired)
		}
		api.sendPayment(t, payment{remote.ID, ann, shop, 20}, http.StatusConflict)
		api.sendPayment(t, payment{client.NewPaymentID(), ann, bob, 51}, http.StatusPaymentRequired)
		api.sendPayment(t, payment{client.NewPaymentID(), ann, bob, -1}, http.StatusBadRequest)
		api.sendPayment(t, payment{client.NewPaymentID(), "a}b", bob, 1}, http.StatusBadRequest)
		api.sendPayment(t, payment{"p1", ann, bob, 1}, http.StatusBadRequest)
		last := payment{client.NewPaymentID(), ann, bob, 50}
		api.expectBalance(t, ann, api.sendPayment(t, last, http.StatusOK).FromToken, 0)
		api.waitForStatement(t, ann, entry{local.ID, shop, -30, false}, entry{remote.ID, bob, -20, false},
			entry{refunded.ID, absent, -1, false}, entry{refunded.ID, absent, 1, true}, entry{last.ID, bob, -50, false})
		api.waitForStatement(t, bob, entry{remote.ID, ann, 20, false}, entry{last.ID, ann, 50, false})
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
		pending := payment{client.NewPaymentID(), carol, eve, 10}
		api.sendPayment(t, pending, http.StatusAccepted)
		primary, err := cluster.WaitForPrimary(t.Context(), 0)
		if err := errors.Join(err, cluster.Kill(primary.ID), cluster.StartProcesses(voters...)); err != nil {
			t.Fatal(err)
		}
		api.waitForStatement(t, eve, entry{pending.ID, carol, 10, false})
		result := api.sendPayment(t, pending, http.StatusOK)
		api.expectBalance(t, carol, result.FromToken, 90)
		api.expectBalance(t, eve, result.ToToken, 110)
	})
}

// failingStore yields the debit after ChangeOptions.After, up to the third, and then an error.
type failingStore struct{ members []string }

func (*failingStore) Changes(_ context.Context, _ int, options client.ChangeOptions) iter.Seq2[client.Change, error] {
	return func(yield func(client.Change, error) bool) {
		change := client.Change{Payments: []client.PaymentChange{{From: account("ann").formatBalanceKey(), To: account("bob").formatBalanceKey(), Status: "sent"}}}
		if options.After != nil {
			change.Token = *options.After
		}
		if change.Token.Sequence++; change.Token.Sequence > 3 || yield(change, nil) {
			yield(client.Change{}, errors.New("no replica answered"))
		}
	}
}

func (s *failingStore) Write(_ context.Context, command ...string) (client.Reply, client.Token) {
	s.members = append(s.members, command[len(command)-1])
	return client.Reply{}, client.Token{}
}

func TestStatementsResumeAfterErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*feedRetryDelay)
		defer cancel()
		var store failingStore
		if writeStatements(ctx, &store, 0); len(store.members) != 3 {
			t.Errorf("members=%q, expected 3", store.members)
		}
	})
}
