package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/client"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/devtools/devcluster/devtest"
)

// atomicScript has each row of the table of replies that needs no old record. TAG and NOW are replaced.
const atomicScript = `
	ATOMIC {TAG} NOW TAG0 NX {TAG}a DO 5 MSET {TAG}a 100 {TAG}b 0 -> [ok TOKEN [OK]]
	ATOMIC {TAG} NOW TAG1 DO 1 PING DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 0 -> ERR index=1 amount
	ATOMIC {TAG} NOW TAG1 DO 2 INCR {TAG}a -> NOPERM index=0
	ATOMIC {TAG} NOW TAG1 IFEQ {TAG}a 100 DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 10 DO 4 HINCRBY {TAG}h f 1 -> [ok TOKEN [[ok TOKEN] 1]]
	FCALL atomic 1 {TAG} NOW TAG1 IFEQ {TAG}a 100 DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 10 DO 4 HINCRBY {TAG}h f 1 -> [ok TOKEN [[ok TOKEN] 1]]
	ATOMIC {TAG} NOW TAG1 DO 4 HINCRBY {TAG}h f 1 -> CONFLICT request_id
	ATOMIC {TAG} NOW TAG2 DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 10 DO 4 HINCRBY {TAG}h f 1 -> [duplicate TOKEN []]
	ATOMIC {TAG} NOW TAG3 DO 5 TRANSFER {TAG}p2 {TAG}a {TAG}b 1 DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 10 -> CONFLICT index=1
	ATOMIC {TAG} NOW TAG4 XX {TAG}a MEMBEREQ {TAG}h f 2 DO 5 TRANSFER {TAG}p2 {TAG}a {TAG}b 1 -> CONDITION index=1 key={TAG}h
	ATOMIC {TAG} NOW TAG5 DO 4 HINCRBY {TAG}h f 1 DO 5 TRANSFER {TAG}p3 {TAG}a {TAG}b 91 -> EXECABORT index=1 code=INSUFFICIENT
	HSET {TAG}h f 9 -> NOPERM 'hset' has no request id
	MULTI -> OK
	TRANSFER {TAG}p2 {TAG}a {TAG}b 1 -> QUEUED
	EXEC -> NOPERM MULTI cannot write
	WATCH {TAG}a -> NOPERM 'watch' is unsafe
	UNWATCH -> OK
	MGET {TAG}a {TAG}b -> [90 10]
	HGET {TAG}h f -> 1
	EXISTS {TAG}p2 -> 0`

func expandScript(script, tag string) string {
	return strings.NewReplacer("TAG", tag, "NOW", fmt.Sprint(time.Now().UnixMilli())).Replace(script)
}

func dialAddress(t *testing.T, address string) redis.Conn {
	t.Helper()
	connection, err := redis.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestAtomicOnEveryRoute(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{HasNoDelay: true})

	t.Run("direct", func(t *testing.T) { runScript(t, cluster, expandScript(atomicScript, "direct")) })

	t.Run("gateway", func(t *testing.T) {
		address := devtest.StartGateway(t, cluster.ListClientAddresses())
		runScriptOn(t, func() redis.Conn { return dialAddress(t, address) }, expandScript(atomicScript, "gateway"))
	})

	t.Run("a replica refuses before it redirects", func(t *testing.T) {
		addresses := cluster.ListClientAddresses()
		runScriptOn(t, func() redis.Conn { return dialAddress(t, addresses[len(addresses)-1]) }, "HSET h f 1 -> NOPERM\nWATCH h -> NOPERM")
	})

	t.Run("a retry on the next primary gets the first reply", func(t *testing.T) {
		script := expandScript(`
			ATOMIC {TAG} NOW TAG1 XX {TAG}h DO 4 HINCRBY {TAG}h f 10 -> CONDITION
			ATOMIC {TAG} NOW TAG2 DO 4 HINCRBY {TAG}h f 1 -> [ok TOKEN [1]]
			HGET {TAG}h f -> 1`, "retry")
		runScript(t, cluster, script)
		requireNoError(t, cluster.ExecuteUntilDone(t.Context(), adminapi.Request{Kind: adminapi.KindSwitchover, Shard: new(0)}))
		runScript(t, cluster, script)
	})

	t.Run("large", func(t *testing.T) {
		const count = 3000
		conditions, writes := repeatFormat(count, " MEMBERNX {TAG}h f%d"), repeatFormat(count, " DO 4 HSET {TAG}h f%d "+strings.Repeat("v", 300))
		first := "ATOMIC {TAG} NOW TAG1" + conditions + " DO 5 TRANSFER {TAG}p1 {TAG}a {TAG}b 1" + writes
		runScript(t, cluster, expandScript(strings.Join([]string{
			"MSET {TAG}a 100 {TAG}b 0 -> OK",
			"ATOMIC {TAG} NOW TAG0" + writes + " DO 5 TRANSFER {TAG}p0 {TAG}a {TAG}b 101 -> EXECABORT index=3000 code=INSUFFICIENT",
			"HLEN {TAG}h -> 0",
			first + " -> [ok TOKEN [[ok TOKEN] 1 1",
			first + " -> [ok TOKEN [[ok TOKEN] 1 1",
			"ATOMIC {TAG} NOW TAG2 XX {TAG}h" + conditions + " DO 2 DEL {TAG}h -> CONDITION index=1 key={TAG}h",
			"ATOMIC {TAG} NOW TAG3 DO 2 HGETALL {TAG}h DO 2 DEL {TAG}h -> EXECABORT index=0 code=ERR",
			"HLEN {TAG}h -> 3000",
			"MGET {TAG}a {TAG}b -> [99 1]",
		}, "\n"), "large"))
	})

	t.Run("Go client", func(t *testing.T) { checkClientAtomic(t, connectClient(t, cluster)) })
}

func checkClientAtomic(t *testing.T, connected *client.Client) {
	opened, _ := connected.Write(t.Context(), "MSET", "{go}a", "10", "{go}b", "0")
	requireNoError(t, opened.Error())
	payment := client.Payment{Key: "{go}p1", From: "{go}a", To: "{go}b", Amount: 4}
	transaction := client.Atomic{
		ID: client.NewRequestID(),
		Conditions: []client.Condition{
			client.IfEqual("{go}a", "10"), client.IfPresent("{go}b"), client.IfAbsent("{go}h"), client.IfMemberAbsent("{go}h", "f"),
		},
		Commands: [][]string{payment.Command(), {"HINCRBY", "{go}h", "f", "5"}},
	}
	for range 2 {
		result, err := connected.ExecuteAtomic(t.Context(), transaction)
		requireNoError(t, err)
		if value, err := result.Replies[1].AsInt64(); value != 5 || result.Duplicate {
			t.Errorf("result=%+v value=%d error=%v, expected value=5", result.Receipt, value, err)
		}
	}
	transaction.ID = client.RequestID{}
	if result, err := connected.ExecuteAtomic(t.Context(), transaction); err != nil || !result.Duplicate || len(result.Replies) > 0 {
		t.Errorf("a new id got result=%+v error=%v, expected a duplicate", result, err)
	}
	_, err := connected.ExecuteAtomic(t.Context(), client.Atomic{
		Conditions: []client.Condition{client.IfMemberEqual(payment.Key, "status", "ok"), client.IfMemberEqual("{go}h", "f", "6")},
		Commands:   [][]string{{"DEL", "{go}h"}},
	})
	if condition, ok := errors.AsType[*client.ConditionError](err); !ok || condition.Index != 1 || !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("error=%v, expected a false condition at index 1", err)
	}
	unpaid := client.Payment{Key: "{go}p2", From: "{go}a", To: "{go}b", Amount: 1}
	for name, leg := range map[string]client.Payment{
		"paid":         payment,
		"no amount":    {Key: "{go}p3", From: "{go}a", To: "{go}b"},
		"another slot": {Key: "{go}p3", From: "{go}a", To: "{other}b", Amount: 1},
	} {
		_, err := connected.TransferAtomic(t.Context(), unpaid, leg)
		if failed, ok := errors.AsType[*client.LegError](err); !ok || failed.Index != 1 || errors.Is(err, client.ErrConflict) != (leg == payment) {
			t.Errorf("leg=%q: error=%v, expected a *LegError at index 1", name, err)
		}
	}
}
