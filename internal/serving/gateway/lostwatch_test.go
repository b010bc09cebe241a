package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTransactionKeepsWatchAcrossUnnoticedDisconnect(t *testing.T) {
	for _, setName := range []string{"CLIENT SETINFO LIB-NAME ioredis;", "CLIENT SETINFO LIB-NAME redis-py;"} {
		runGateway(t, Options{}, func(f *fixture) {
			watching := f.connect()
			watching.expectReplies(setName+"WATCH a", "+OK +OK")
			time.Sleep(50 * time.Millisecond)
			reconnected := f.connect()
			reconnected.expectReplies(setName+"MULTI;SET a 1;EXEC", "+OK +OK +QUEUED -UNAVAILABLE")
			reconnected.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED *1 +OK")

			watching.expectReplies("GET a", "$1 1")
			time.Sleep(time.Millisecond)
			time.AfterFunc(100*time.Millisecond, func() { watching.send("GET a") })
			f.connect().expectReplies(setName+"MULTI;SET a 2;EXEC", "+OK +OK +QUEUED *1 +OK")
		})
	}
}

func TestRetryOfPaymentExecutesOnlyIfItsCallerHadNoWatch(t *testing.T) {
	const setName, payment = "CLIENT SETINFO LIB-NAME redis-py;", "MULTI;TRANSFER {a}p a {a}to 1;EXEC"
	runGateway(t, Options{}, func(f *fixture) {
		watching, client := f.connect(), f.connect()
		watching.expectReplies(setName+"MSET a 5 {a}to 0;WATCH a", "+OK +OK +OK")
		watching.socket.Close()
		synctest.Wait()
		client.expectReplies(setName+payment, "+OK +OK +QUEUED -UNCERTAIN")
		client.expectReplies("UNWATCH;"+payment, "+OK +OK +QUEUED -UNCERTAIN")
		client.expectReplies(payment, "+OK +QUEUED *1 *2 $2 ok")
	})
}

func TestIORedisWithoutNameIsDetectedByItsReadyCheck(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		watching := f.connect()
		watching.send("info;watch a").readReplies(2)
		watching.socket.Close()
		synctest.Wait()
		reconnected := f.connect()
		reconnected.send("info").readReplies(1)
		reconnected.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
	})
}

func TestTransactionDoesNotPassWatchOfKeyThatItDoesNotName(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME redis-py;"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies(setName+"WATCH a", "+OK +OK")
		restart()
		client := f.connect()
		client.expectReplies(setName+"MULTI;SET d 1;EXEC", "+OK +OK +QUEUED -UNAVAILABLE")
		client.expectReplies("MULTI;SET {a}other 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
		client.expectReplies("MULTI;SET {a}other 1;EXEC", "+OK +QUEUED *1 +OK")
	})
}

func TestRedisPyRestartsNoCommittedTransactionWithTwoWatches(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME redis-py;"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().send(setName + "WATCH {a}earlier;UNWATCH;WATCH a;WATCH {a}1;MULTI;INCR a;EXEC")
		time.Sleep(dialDelay)
		restart()
		f.connect().expectReplies(setName+"WATCH a", "+OK -UNCERTAIN")
	})
}

func TestDroppedWatchFailsNoTransactionOfGoRedis(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME go-redis(,go1);"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies(setName+"WATCH a", "+OK +OK")
		restart()
		f.connect().expectReplies(setName+"MULTI;SET a 1;EXEC", "+OK +OK +QUEUED *1 +OK")
	})
}

func TestSecondWatchOfEachThreadAbortsAfterRestart(t *testing.T) {
	const setName, increment = "CLIENT SETINFO LIB-NAME redis-py;", "MULTI;INCR {a}other;EXEC"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies(setName+"WATCH a;WATCH {a}limit;UNWATCH;WATCH a", "+OK +OK +OK +OK +OK")
		restart()
		client := f.connect()
		client.expectReplies(setName+"PING", "+OK +PONG")
		for range 3 {
			client.expectReplies("WATCH {a}limit;"+increment, "+OK +OK +QUEUED *-1")
		}
		client.expectReplies("WATCH a;WATCH {a}limit;"+increment, "+OK +OK +OK +QUEUED *-1")
		client.expectReplies("WATCH a;WATCH {a}limit;"+increment, "+OK +OK +OK +QUEUED *1 :1")
	})
}

// The gateway is killed before it replies to EXEC. Another thread's identical transaction takes the record of that write.
func TestResentTransactionKeepsWatchBesideIdenticalOne(t *testing.T) {
	const setName, transaction = "CLIENT SETINFO LIB-NAME redis-py;", "MULTI;SET a 1;EXEC"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().send(setName + "WATCH a;" + transaction)
		time.Sleep(dialDelay)
		restart()
		other := f.connect()
		other.expectReplies(setName+"WATCH a {a}other;"+transaction, "+OK +OK +OK +QUEUED -UNCERTAIN")
		other.expectReplies("SET a 500", "+OK")
		other.expectReplies(transaction, "+OK +QUEUED -UNAVAILABLE")
	})
}
