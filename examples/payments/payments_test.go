package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

var books = []string{"eu", "us"}

// crashingDatabase fails every write after the first remainingCount, as if the service had died there.
type crashingDatabase struct {
	*client.Client
	remainingCount int
}

var errCrashed = errors.New("the service has crashed")

func (d *crashingDatabase) ExecuteAtomic(ctx context.Context, transaction client.Atomic) (client.AtomicResult, error) {
	if d.remainingCount--; d.remainingCount < 0 {
		return client.AtomicResult{}, errCrashed
	}
	return d.Client.ExecuteAtomic(ctx, transaction)
}

type service struct{ http.Handler }

func newService(database database) service {
	return service{newHandler(&ledger{database: database, books: books}, newDeclineCounter())}
}

func (s service) send(t *testing.T, method, path, body string, expectedStatus int) string {
	t.Helper()
	response := httptest.NewRecorder()
	s.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)))
	if response.Code != expectedStatus {
		t.Fatalf("%s %s: status=%d body=%q, expected status=%d", method, path, response.Code, response.Body, expectedStatus)
	}
	return strings.TrimSpace(response.Body.String())
}

func (s service) sendPayment(t *testing.T, p payment, expectedStatus int) (result receipt) {
	t.Helper()
	body := s.send(t, http.MethodPut, "/payments/"+p.ID, encodePayment(p), expectedStatus)
	if err := json.Unmarshal([]byte(body), &result); err != nil && expectedStatus == http.StatusOK {
		t.Fatal(err)
	}
	return result
}

func (s service) expectAccount(t *testing.T, target account, token string, balance int, statement ...payment) {
	t.Helper()
	for resource, value := range map[string]any{"balance": balance, "statement": statement} {
		expected, _ := json.Marshal(value)
		path := fmt.Sprintf("/accounts/%s/%s/%s?token=%s", target.Book, target.Name, resource, token)
		if actual := s.send(t, http.MethodGet, path, "", http.StatusOK); actual != string(expected) {
			t.Errorf("GET %s = %s, expected %s", path, actual, expected)
		}
	}
}

func (s service) openAccount(t *testing.T, book, name string) account {
	t.Helper()
	s.send(t, http.MethodPut, "/accounts/"+book+"/"+name, `{"balance": 100}`, http.StatusOK)
	return account{Book: book, Name: name}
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
	if cascade.ShardIndex(books[0]) == cascade.ShardIndex(books[1]) {
		t.Fatalf("books=%v are on one shard", books)
	}
	declines, feedErrors := newDeclineCounter(), make(chan error, 1)
	go func() { feedErrors <- declines.followShard(t.Context(), cascade, cascade.ShardIndex("eu")) }()
	api := service{newHandler(&ledger{database: cascade, books: books}, declines)}

	t.Run("a decline reaches the fraud check through the change feed", func(t *testing.T) {
		api.sendPayment(t, payment{client.NewPaymentID(), api.openAccount(t, "eu", "dan"), api.openAccount(t, "eu", "fay"), 101}, http.StatusPaymentRequired)
		for timeout := time.After(time.Minute); api.send(t, http.MethodGet, "/accounts/eu/dan/declines", "", http.StatusOK) != "1"; {
			select {
			case err := <-feedErrors:
				t.Fatal(err)
			case <-timeout:
				t.Fatal("the decline was not counted")
			case <-time.After(10 * time.Millisecond):
			}
		}
	})

	t.Run("a repeated payment is applied once and can be read at once", func(t *testing.T) {
		ann, bob, eve := api.openAccount(t, "eu", "ann"), api.openAccount(t, "eu", "bob"), api.openAccount(t, "us", "eve")
		local, foreign := payment{client.NewPaymentID(), ann, bob, 30}, payment{client.NewPaymentID(), ann, eve, 20}
		for range 2 {
			api.expectAccount(t, bob, api.sendPayment(t, local, http.StatusOK).ToToken, 130, local)
		}
		result := api.sendPayment(t, foreign, http.StatusOK)
		api.expectAccount(t, eve, result.ToToken, 120, foreign)
		api.sendPayment(t, payment{foreign.ID, ann, bob, 20}, http.StatusConflict)
		api.sendPayment(t, payment{client.NewPaymentID(), ann, eve, 51}, http.StatusPaymentRequired)
		api.sendPayment(t, payment{client.NewPaymentID(), ann, account{"us", "missing"}, 1}, http.StatusNotFound)
		api.sendPayment(t, payment{client.NewPaymentID(), ann, eve, -1}, http.StatusBadRequest)
		api.sendPayment(t, payment{"p1", ann, eve, 1}, http.StatusBadRequest)
		api.expectAccount(t, ann, api.sendPayment(t, foreign, http.StatusOK).FromToken, 50, foreign, local)
	})

	t.Run("a declined credit is refunded once the sender has room", func(t *testing.T) {
		sender, full := api.openAccount(t, "eu", "sender"), account{"us", "full"}
		api.send(t, http.MethodPut, "/accounts/us/full", fmt.Sprintf(`{"balance": %d}`, math.MaxInt64), http.StatusOK)
		expectBalance := func(expected int64) {
			t.Helper()
			if balance, err := cascade.Read(t.Context(), "GET", sender.formatBalanceKey()).AsInt64(); balance != expected {
				t.Errorf("balance=%d error=%v, expected %d", balance, err, expected)
			}
		}
		api.sendPayment(t, payment{client.NewPaymentID(), sender, full, 10}, http.StatusPaymentRequired)
		expectBalance(100)

		interrupted := payment{client.NewPaymentID(), sender, full, 10}
		newService(&crashingDatabase{cascade, 1}).sendPayment(t, interrupted, http.StatusServiceUnavailable)
		filler := client.Payment{Key: "{eu}:fill:" + client.NewPaymentID(), From: api.openAccount(t, "eu", "bank").formatBalanceKey(),
			To: sender.formatBalanceKey(), Amount: math.MaxInt64 - 90, MinBalance: math.MinInt64}
		_, fillErr := cascade.Transfer(t.Context(), filler)
		api.sendPayment(t, interrupted, http.StatusServiceUnavailable)
		filler.Key, filler.From, filler.To = "{eu}:fill:"+client.NewPaymentID(), filler.To, filler.From
		if _, err := cascade.Transfer(t.Context(), filler); errors.Join(fillErr, err) != nil {
			t.Fatal(fillErr, err)
		}
		for range 2 {
			api.sendPayment(t, interrupted, http.StatusPaymentRequired)
			expectBalance(100)
		}
	})

	t.Run("payments that stay pending hide no later one", func(t *testing.T) {
		l := &ledger{database: cascade, books: []string{"stuck", "unstuck"}}
		from, to := account{"stuck", "from"}, account{"unstuck", "to"}
		err := errors.Join(l.openAccount(t.Context(), from, 100), l.openAccount(t.Context(), to, 0))
		for index := range pageSize + 1 {
			p := payment{fmt.Sprint("invalid", index), from, to, 1}
			if index == pageSize {
				p.ID = client.NewPaymentID()
			}
			_, addErr := l.execute(t.Context(), p.buildEntry(formatKey("stuck", "pending")))
			err = errors.Join(err, addErr)
		}
		if err != nil || l.recoverPayments(t.Context(), time.Now()) == nil {
			t.Fatalf("error=%v, expected only the recovery of invalid ids to fail", err)
		}
		if balance, err := cascade.Read(t.Context(), "GET", to.formatBalanceKey()).AsInt64(); balance != 1 {
			t.Errorf("balance=%d error=%v, expected 1", balance, err)
		}
	})

	t.Run("payments between shards complete after the service and a primary crash", func(t *testing.T) {
		const writesPerPayment = 3
		var interrupted []payment
		for writeCount := 1; writeCount < writesPerPayment; writeCount++ {
			name := fmt.Sprint("crash", writeCount)
			p := payment{client.NewPaymentID(), api.openAccount(t, "eu", name), api.openAccount(t, "us", name), 10}
			newService(&crashingDatabase{cascade, writeCount}).sendPayment(t, p, http.StatusServiceUnavailable)
			interrupted = append(interrupted, p)
		}
		primary, err := cluster.WaitForPrimary(t.Context(), cascade.ShardIndex("eu"))
		if err != nil {
			t.Fatal(err)
		}
		if err := cluster.Kill(primary.ID); err != nil {
			t.Fatal(err)
		}

		restarted := &ledger{database: cascade, books: books}
		if err := restarted.recoverPayments(t.Context(), time.Now()); err != nil {
			t.Fatal(err)
		}
		tokens, clearingSum := map[string]string{}, int64(0)
		for _, book := range books {
			_, token := cascade.Write(t.Context(), "SETNX", formatKey(book, "clearing"), "0")
			balance, err := cascade.Read(t.Context(), "GET", formatKey(book, "clearing")).AsInt64()
			if err != nil {
				t.Fatal(err)
			}
			tokens[book], clearingSum = token.String(), clearingSum+balance
		}
		for _, p := range interrupted {
			api.expectAccount(t, p.From, tokens["eu"], 90, p)
			api.expectAccount(t, p.To, tokens["us"], 110, p)
		}
		pendingCount, err := cascade.Read(t.Context(), "ZCARD", formatKey("eu", "pending")).AsInt64()
		if clearingSum != 0 || pendingCount != 0 || err != nil {
			t.Errorf("clearing_sum=%d pending_count=%d error=%v, expected none", clearingSum, pendingCount, err)
		}
	})
}

// failingFeed yields the decline after ChangeOptions.After, up to the third, and then an error.
type failingFeed struct{}

func (failingFeed) Changes(_ context.Context, _ int, options client.ChangeOptions) iter.Seq2[client.Change, error] {
	return func(yield func(client.Change, error) bool) {
		change := client.Change{Payments: []client.PaymentChange{{From: account{"eu", "ann"}.formatBalanceKey(), Status: "insufficient"}}}
		if options.After != nil {
			change.Token = *options.After
		}
		if change.Token.Sequence++; change.Token.Sequence > 3 || yield(change, nil) {
			yield(client.Change{}, errors.New("no replica answered"))
		}
	}
}

func TestDeclineCounterResumesAfterErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*feedRetryDelay)
		defer cancel()
		declines := newDeclineCounter()
		err := declines.followShard(ctx, failingFeed{}, 0)
		if count := declines.getCount(account{"eu", "ann"}); count != 3 || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("count=%d error=%v, expected 3 and the context's error", count, err)
		}
	})
}
