// Package ledger_test checks the rules that protect balances, on real processes.
package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/config"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dialPrimary(t testing.TB, cluster *devcluster.Cluster) redis.Conn {
	t.Helper()
	primary, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	tlsConfig := cluster.NewClientTLS()
	connection, err := redis.Dial("tcp", primary.Client.Address, redis.DialUseTLS(tlsConfig != nil), redis.DialTLSConfig(tlsConfig),
		redis.DialUsername(config.DefaultUser), redis.DialPassword(cluster.ReadPassword(config.DefaultUser)))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func connectClient(t testing.TB, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), client.Options{Addresses: cluster.ListClientAddresses()})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func isFailover(err error) bool {
	reply, _ := errors.AsType[redis.Error](err)
	return devtest.IsFailoverError(string(reply))
}

// runScript sends each line "request -> text", and expects a reply that contains text.
// After a failover it repeats the request, or its whole transaction. Only after
// UNCERTAIN may the repetition of a payment that is expected to be "ok" be a duplicate,
// and in a transaction only if all of its payments are.
func runScript(t *testing.T, cluster *devcluster.Cluster, script string) {
	t.Helper()
	runScriptOn(t, func() redis.Conn { return dialPrimary(t, cluster) }, script)
}

// runScriptOn is runScript on the connections that dial returns.
func runScriptOn(t *testing.T, dial func() redis.Conn, script string) {
	t.Helper()
	connection, lines := dial(), strings.Split(strings.TrimSpace(script), "\n")
	uncertainIndex := -1
	for index, retryIndex, retryCount := 0, 0, 0; index < len(lines); index++ {
		request, expected, _ := strings.Cut(strings.TrimSpace(lines[index]), " -> ")
		words := strings.Fields(request)
		reply, err := connection.Do(words[0], redis.Args{}.AddFlat(words[1:])...)
		if isFailover(err) && retryCount < 100 {
			if strings.HasPrefix(err.Error(), "UNCERTAIN") {
				uncertainIndex = index
			}
			connection, index, retryCount = dial(), retryIndex-1, retryCount+1
			continue
		}
		if request != "MULTI" && reply != "QUEUED" {
			retryIndex = index + 1
		}
		if err != nil {
			reply = err
		}
		actual := formatReply(reply)
		if index == uncertainIndex && !strings.Contains(expected, "duplicate") && !strings.Contains(actual, "[ok ") {
			actual = strings.ReplaceAll(actual, "duplicate", "ok")
		}
		if index == uncertainIndex && strings.HasPrefix(actual, "NOPERM the key exists") && expected == "OK" {
			continue
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%.200s: reply=%.200q, expected %q", request, actual, expected)
		}
	}
}

// formatReply returns reply on one line, with TOKEN in place of each token, and TIME in place of each recent Unix time in milliseconds.
func formatReply(reply any) string {
	switch reply := reply.(type) {
	case []any:
		items := make([]string, len(reply))
		for index, item := range reply {
			items[index] = formatReply(item)
		}
		return fmt.Sprint(items)
	case []byte:
		if _, err := client.ParseToken(string(reply)); err == nil {
			return "TOKEN"
		}
		return string(reply)
	case int64:
		if time.Since(time.UnixMilli(reply)).Abs() < time.Hour {
			return "TIME"
		}
		return fmt.Sprint(reply)
	default:
		return fmt.Sprint(reply)
	}
}

func killPrimary(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	primary, err := cluster.WaitForPrimary(t.Context(), 0)
	requireNoError(t, err)
	requireNoError(t, cluster.Kill(primary.ID))
}

func TestPaymentRules(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true, Role: config.RoleReadWrite})

	t.Run("a declined leg discards its transaction, also on the next primary", func(t *testing.T) {
		const transaction = `
			MULTI -> OK
			TRANSFER {a}fee {a}from {a}fees 1 -> QUEUED
			HSET {a}orders 1 paid -> QUEUED
			TRANSFER {a}payment {a}from {a}to 100 -> QUEUED
			EXEC -> EXECABORT index=2 code=INSUFFICIENT
			MGET {a}to {a}fees -> [0 0]
			TYPE {a}orders -> none`
		runScript(t, cluster, "MSET {a}from 100 {a}to 0 {a}fees 0 -> OK"+transaction)
		killPrimary(t, cluster)
		runScript(t, cluster, "SET {a}from 500 -> OK"+transaction)
	})

	t.Run("a deleted payment never executes again", func(t *testing.T) {
		const retry = `
			DEL {b}payment
			TRANSFER {b}payment {b}from {b}to 30 -> EXPIRED
			SET {b}payment reused -> IMMUTABLE
			MGET {b}from {b}to -> [70 30]`
		runScript(t, cluster, "MSET {b}from 100 {b}to 0 -> OK\nTRANSFER {b}payment {b}from {b}to 30 -> ok"+retry)
		killPrimary(t, cluster)
		runScript(t, cluster, retry)
	})

	t.Run("the Go client reports legs, overdrafts and expiry", func(t *testing.T) {
		runScript(t, cluster, "MSET {c}from 100 {c}to 0 -> OK")
		connected, start := connectClient(t, cluster), time.Now().UnixMilli()
		fee := client.Payment{Key: "{c}fee", From: "{c}from", To: "{c}to", Amount: 1}
		payment := client.Payment{Key: "{c}declined", From: "{c}from", To: "{c}to", Amount: 100}
		_, err := connected.TransferAtomic(t.Context(), fee, payment)
		if leg, ok := errors.AsType[*client.LegError](err); !ok || leg.Index != 1 || !errors.Is(err, client.ErrInsufficientFunds) {
			t.Fatalf("TransferAtomic: error=%v, expected a decline at index 1", err)
		}
		if _, err := connected.Transfer(t.Context(), client.Payment{Key: "{c}unknown", From: "{c}from", To: "{c}absent", Amount: 1}); !errors.Is(err, client.ErrDeclined) {
			t.Errorf("Transfer to an unknown account: error=%v, expected %v", err, client.ErrDeclined)
		}
		payment.Key, payment.MinBalance = "{c}overdraft", -1
		for _, isDuplicate := range []bool{false, true} {
			receipts, err := connected.TransferAtomic(t.Context(), fee, payment)
			if err != nil || receipts[0] != receipts[1] || receipts[0].Duplicate != isDuplicate && !receipts[0].Resent {
				t.Fatalf("TransferAtomic() = %+v, %v; expected one token and duplicate=%t", receipts, err, isDuplicate)
			}
		}
		if timeMs, err := connected.Read(t.Context(), "HGET", fee.Key, "time").AsInt64(); timeMs < start || timeMs > time.Now().UnixMilli() {
			t.Errorf("time=%d error=%v, expected a time since start=%d", timeMs, err, start)
		}
		runScript(t, cluster, "WATCH {c}from {c}to {c}from -> OK\nCLIENT INFO -> watch=2")
		runScript(t, cluster, "DEL {c}fee\nMGET {c}from {c}to -> [-1 101]")
		if _, err := connected.Transfer(t.Context(), fee); !errors.Is(err, client.ErrExpired) {
			t.Errorf("Transfer of a deleted payment: error=%v, expected %v", err, client.ErrExpired)
		}
	})
}

func TestApplicationAccountCannotDamageBalances(t *testing.T) {
	runScript(t, devtest.Start(t, devcluster.Options{IsSecure: true, HasNoDelay: true}), fmt.Sprintf(`
		MSET {a}from 590 {a}to 0 -> OK
		TRANSFER {a}payment {a}from {a}to 30 -> ok
		APPEND {a}from 000 -> NOPERM
		DECRBY {a}from 1000 -> NOPERM
		SET {a}from 1 -> NOPERM
		DEL {a}to -> NOPERM
		DEL {a}payment -> NOPERM
		HINCRBY {a}totals count 1 -> NOPERM
		IDEMPOTENT {a} %d id HINCRBY {a}totals count 1
		HGETALL {a}totals -> [count 1]
		MGET {a}from {a}to -> [560 30]
		HSET {a}totals count 2 -> NOPERM
		WATCH {a}from -> NOPERM`, time.Now().UnixMilli()))
}

func TestKeyBeyondCollisionLimitIsRefusedAndMovesNoMoney(t *testing.T) {
	t.Parallel()
	const keyCount = 64
	// These have one XXH3 hash: the first word cancels that of the default secret.
	const keyFormat = "\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d{tag}payment:key"
	// A range is read from storage, so HGETALL waits until the primary has applied the keys.
	runScript(t, devtest.Start(t, devcluster.Options{HasNoDelay: true}), "MSET {tag}from 2 {tag}to 0"+repeatFormat(keyCount, " "+keyFormat+" 1")+` -> OK
		HGETALL {tag}absent -> []
		TRANSFER {tag}control {tag}from {tag}to 1 -> ok
		TRANSFER `+fmt.Sprintf(keyFormat, keyCount)+` {tag}from {tag}to 1 -> hash
		MGET {tag}from {tag}to -> [1 1]`)
}
