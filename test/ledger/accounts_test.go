package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

func expectErrors(t *testing.T, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Errorf("error=%v, expected %v", err, target)
		}
	}
}

// The tags {ann} and {shop} are on shard 0, and {bob} and {eve} on shard 1.
func TestAccountsOnTwoShards(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{ShardCount: 2, HasNoDelay: true})
	connected, ctx, start := connectClient(t, cluster), t.Context(), time.Now().Add(-time.Millisecond)
	for _, result := range connected.OpenAccounts(ctx, []client.Account{
		{Key: "{ann}", Currency: "EUR", Floor: -1000}, {Key: "{shop}", Currency: "EUR", Floor: -1000}, {Key: "{bob}", Currency: "EUR"}, {Key: "{eve}", Currency: "USD"},
	}) {
		requireNoError(t, result.Err)
	}

	t.Run("the payee's shard checks its rules, also through the gateway", func(t *testing.T) {
		gateway := devtest.StartGateway(t, cluster.ListClientAddresses())
		runScriptOn(t, func() redis.Conn {
			connection, err := redis.Dial("tcp", gateway)
			requireNoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			return connection
		}, fmt.Sprintf(`
			FCALL account.open 1 {bob}2 CURRENCY EUR
			TRANSFER {shop}p1 {shop} {eve} 10 -> CURRENCY
			FCALL hold 2 {shop}h1 {shop} 500 TIMEOUT 3600000
			IDEMPOTENT {bob} %[1]d r1 ACCOUNT.FREEZE {bob}2 CREDIT -> OK
			FCALL capture 2 {shop}c1 {shop}h1 {bob}2 20 MEMO refused -> FROZEN to_key
			RELEASE {shop}h1 -> HOLDENDED
			HOLD {shop}h2 {shop} 500 TIMEOUT 3600000
			ATOMIC {shop} %[1]d r2 DO 5 CAPTURE {shop}c2 {shop}h2 {ann} 30 DO 5 TRANSFER {shop}p2 {shop} {eve} 5 -> EXECABORT index=1 code=CURRENCY
			FCALL_RO account.get 1 {shop} -> [balance 0 held 0 available 0
			STATEMENT {shop} -> [{shop}c1 {bob}2 20 0 TIME refused] [{shop}c1 {bob}2 -20 -20 TIME refused] [{shop}p1 {eve} 10 0 TIME ] [{shop}p1 {eve} -10 -10 TIME ]]]
			STATEMENT {eve} -> [0 []]
			BALANCE {shop} AT %[1]d -> 0
			DEL {shop} -> NOPERM 'del' has no request id
			SET {shop} 5 -> IMMUTABLE`, start.UnixMilli()))
	})

	t.Run("holds end once, through a failover and on every replica", func(t *testing.T) {
		long, short := client.Hold{Key: "{ann}long", From: "{ann}", Amount: 600, Timeout: time.Hour}, client.Hold{Key: "{ann}short", From: "{ann}", Amount: 400, Timeout: 300 * time.Millisecond}
		_, err := connected.PlaceHold(ctx, long)
		requireNoError(t, err)
		placedAt := time.Now()
		placed, err := connected.PlaceHold(ctx, short)
		requireNoError(t, err)
		killPrimary(t, cluster)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if state, err := connected.GetAccount(ctx, "{ann}", &placed.Token); state.Held == long.Amount {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("state=%+v error=%v, expected held=%d", state, err, long.Amount)
			}
		}
		if age := time.Since(placedAt); age < short.Timeout {
			t.Errorf("the hold has ended after age=%v, before its timeout=%v", age, short.Timeout)
		}
		_, err = connected.CaptureHold(ctx, client.Capture{Key: "{ann}c1", HoldKey: short.Key, To: "{bob}", Amount: 1})
		expectErrors(t, err, client.ErrDeclined, client.ErrHoldEnded)
		_, err = connected.CaptureHold(ctx, client.Capture{Key: "{ann}c2", HoldKey: long.Key, To: "{bob}", Amount: 601})
		expectErrors(t, err, client.ErrDeclined, client.ErrExceedsHold)
		paid, err := connected.CaptureHold(ctx, client.Capture{Key: "{ann}c3", HoldKey: long.Key, To: "{bob}", Amount: 550, Memo: "hotel"})
		requireNoError(t, err)
		_, err = connected.ReleaseHold(ctx, long.Key)
		expectErrors(t, err, client.ErrHoldEnded)

		page, err := connected.GetStatement(ctx, "{bob}", client.StatementOptions{After: &paid.CreditToken})
		if err != nil || len(page.Lines) != 1 || page.Next != "" {
			t.Fatalf("page=%+v error=%v, expected one line", page, err)
		}
		line := page.Lines[0]
		if expected := (client.StatementLine{PaymentKey: "{ann}c3", Counterparty: "{ann}", Amount: 550, BalanceAfter: 550, Time: line.Time, Memo: "hotel"}); line != expected {
			t.Errorf("line=%+v, expected %+v", line, expected)
		}
		for offset, expected := range map[time.Duration]int64{-time.Millisecond: 0, 0: 550} {
			balance, err := int64(0), client.ErrStale
			for deadline := time.Now().Add(time.Minute); errors.Is(err, client.ErrStale) && time.Now().Before(deadline); {
				balance, err = connected.GetBalanceAt(ctx, "{bob}", line.Time.Add(offset), &paid.CreditToken)
			}
			if err != nil || balance != expected {
				t.Errorf("balance=%d error=%v at offset=%v, expected %d", balance, err, offset, expected)
			}
		}
		_, err = connected.GetBalanceAt(ctx, "{bob}", time.Now().Add(time.Hour), nil)
		expectErrors(t, err, client.ErrStale)
	})

	t.Run("the change feed shows holds and settings", func(t *testing.T) {
		var actual []string
		for change, err := range connected.Changes(ctx, 0, client.ChangeOptions{}) {
			requireNoError(t, err)
			for _, payment := range change.Payments {
				actual = append(actual, fmt.Sprint(payment.Key, " ", payment.Status, " ", payment.HoldKey, " ", payment.TimeoutMs))
			}
			for _, write := range change.Writes {
				actual = append(actual, strings.Join([]string{write.Operation, write.Key, write.Member, write.Value}, " "))
			}
		}
		for _, expected := range []string{"account {ann} floor -1000", "{ann}short held  300", "{ann}long captured  3600000", "{ann}c3 sent {ann}long 0", "set {ann}  -550"} {
			if !slices.Contains(actual, expected) {
				t.Errorf("the feed lacks change=%q: %q", expected, actual)
			}
		}
	})
}
