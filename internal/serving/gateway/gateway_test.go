package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestPipelineAcrossShardsKeepsOrder(t *testing.T) {
	runGateway(t, Options{AdvertisedAddress: "127.0.0.1:6379"}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("SET a $;SET b 2;PING;GETDEL a;BOGUS;INCR b", "+OK +OK +PONG $1 $ -ERR unknown command 'BOGUS', with args beginning with:  :3")
		client.expectReplies("SCAN 0", "-ERR SCAN covers one shard")
		client.expectReplies("CASCADE.SESSION", "-ERR the gateway numbers requests itself")
		client.expectReplies("CASCADE.DEADLINE 1", "-ERR the gateway sets deadlines itself")
		client.expectReplies("CLUSTER SLOTS", "*1 *3 :0 :16383 *3 $9 127.0.0.1")
		client.expectReplies("CLIENT SETNAME x;CLIENT GETNAME;SELECT", "+OK $1 x -ERR wrong number of arguments")
		_, _ = client.socket.Write([]byte("INCR b\r\n*x\r\n"))
		if replies := client.readReplies(3); replies != ":4 -ERR Protocol error: invalid multibulk length EOF" {
			f.t.Errorf("replies=%q after malformed input", replies)
		}
	})
}

func TestEachRequestHasTheVersionOfItsTime(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		replies := f.connect().send("GET a;HELLO 3;GET a").readReplies(3)
		if !strings.HasPrefix(replies, "$-1 %7 ") || !strings.HasSuffix(replies, " _") {
			f.t.Errorf("replies=%q, expected the null of RESP2 and then that of RESP3", replies)
		}
		f.connect().expectReplies("GET a", "$-1")
	})
}

func TestCommandsNeedAuthentication(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		authenticated, unauthenticated := f.connect(), f.connect()
		authenticated.expectReplies("AUTH secret;INCR a", "+OK :1")
		unauthenticated.expectReplies("AUTH guess;MULTI", "-WRONGPASS -NOAUTH")
		if reply := unauthenticated.readReplies(1); reply != "EOF" {
			f.t.Errorf("an unauthenticated connection ended with %q, expected EOF", reply)
		}
		authenticated.expectReplies("AUTH guess;INCR a", "-WRONGPASS :2")
	})
}

func TestFailedLoginsBlockOnlyTheirConnection(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		client := f.connect()
		for range 5 {
			client.expectReplies("AUTH guess;RESET", "-WRONGPASS +RESET")
		}
		for _, login := range []string{"AUTH secret", "HELLO 3 AUTH default secret"} {
			client.expectReplies(login, "-WRONGPASS this connection has failed_login_count=5, and accepts no further login; reconnect")
		}
		f.connect().expectReplies("AUTH secret;INCR a", "+OK :1")
	})
}

func TestKnownCredentialsNeedNoNode(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		f.connect().expectReplies("AUTH secret", "+OK")
		time.Sleep(2 * revalidationInterval)
		f.startOutage()
		start := time.Now()
		f.connect().expectReplies("AUTH secret;CLIENT SETINFO lib-name x;HELLO 3 AUTH default secret", "+OK +OK %7")
		if elapsed := time.Since(start); elapsed != 0 {
			f.t.Errorf("the handshake took elapsed=%v, expected no wait", elapsed)
		}
	})
}

func TestRevokedPasswordStopsWorking(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("AUTH secret", "+OK")
		f.Update(func(state *routingtest.State) { state.Password = "changed" })
		client.expectReplies("INCR a", "-WRONGPASS")
		time.Sleep(revalidationInterval)
		client.send("AUTH secret").readReplies(1)
		time.Sleep(2 * dialDelay)
		client.expectReplies("AUTH secret;AUTH changed;INCR a", "-WRONGPASS +OK :1")
	})
}

func TestShutdownAnswersRequestsInFlight(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect().send("INCR a;INCR a")
		time.Sleep(dialDelay / 2)
		f.stop()
		if replies := client.readReplies(3); replies != ":1 :2 EOF" {
			f.t.Errorf("replies=%q, expected both results before the connection closes", replies)
		}
	})
}

func TestOversizedRequestGetsItsError(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.connect().expectReplies("SET a "+strings.Repeat("v", resp.MaxRequestSize), "-ERR Protocol error: bulk_length=8388608 exceeds")
	})
}

func TestGatewayStartsBeforeTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.Update(func(state *routingtest.State) { state.DialDelay = time.Hour })
		f.startGateway(Options{}, routing.Identity{})
		client := f.connect()
		client.expectReplies("INCR a", "-UNAVAILABLE the request was not executed: the gateway has reached no node")
		client.expectReplies("MULTI;INCR a", "+OK +QUEUED")
		f.Update(func(state *routingtest.State) { state.DialDelay = 0 })
		time.Sleep(routing.DialTimeout + connectInterval)
		client.expectReplies("INCR a;EXEC;INCR b", "+QUEUED *2 :1 :2 :1")
	})
}

func TestWrongPasswordStopsTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wait := newFixture(t).startGateway(Options{}, routing.Identity{Password: "guess"})
		if err := wait(); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
			t.Errorf("err=%v, expected WRONGPASS", err)
		}
	})
}

func TestShutdownAnswersWholePipeline(t *testing.T) {
	const partLength = 1000
	runGateway(t, Options{}, func(f *fixture) {
		client, part := f.connect(), repeatRequest("INCR a", partLength)
		client.send(part)
		synctest.Wait()
		f.stop()
		for range 2 * drainDuration / dialDelay {
			time.Sleep(dialDelay)
			client.send(part)
		}
		requestCount := partLength * int(1+2*drainDuration/dialDelay)
		replies := client.readReplies(requestCount + 1)
		if count := strings.Count(replies, " :") + 1 + strings.Count(replies, "-UNAVAILABLE"); count != requestCount || !strings.HasSuffix(replies, "EOF") {
			f.t.Errorf("reply_count=%d before %q, expected %d and EOF", count, replies[max(0, len(replies)-20):], requestCount)
		}
	})
}
