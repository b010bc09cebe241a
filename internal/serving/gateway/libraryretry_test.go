package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestOutageNeverInvitesRetryWithoutWatch(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("WATCH a", "+OK")
		f.startOutage()
		client.expectReplies("GET a", "-UNAVAILABLE")
		client.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
	})
}

func TestWatchedKeysCountAtTheirSize(t *testing.T) {
	var request strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&request, " {a}%d", index)
	}
	runGateway(t, Options{BufferSize: 8 << 20}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("WATCH"+request.String(), "+OK")
		time.Sleep(2 * frontend.StallTimeout)
		client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED *1 :1")
	})
}

func TestLateEndOfPipelineNeverInvitesRetry(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		_, _ = client.socket.Write([]byte("INCR b\r\nINCR"))
		first := client.readReplies(1)
		f.startOutage()
		_, _ = client.socket.Write([]byte(" a\r\n"))
		if replies := first + client.readReplies(1); !strings.HasPrefix(replies, ":1-UNAVAILABLE") {
			f.t.Errorf("replies=%q, expected UNAVAILABLE for the second", replies)
		}
	})
}

func TestRefusedAccountNeverInvitesRetryOfPipeline(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("AUTH secret;INCR b", "+OK :1")
		f.Update(func(state *routingtest.State) { state.Password = "changed" })
		client.expectReplies("INCR b;INCR a", ":2 -NOPERM")
	})
}

func TestOversizedRequestKeepsTheConnection(t *testing.T) {
	for _, oversized := range []string{"DEL" + strings.Repeat(" a", resp.MaxArgumentCount), "SET a " + strings.Repeat("v", resp.MaxRequestSize) + " NX"} {
		runGateway(t, Options{}, func(f *fixture) {
			client := f.connect()
			client.expectReplies("INCR a;MULTI;INCR a;"+oversized, ":1 +OK +QUEUED -ERR Protocol error")
			client.expectReplies("EXEC", "-EXECABORT")
			client.expectReplies("GET a", "$1 1")
		})
	}
}

func TestRequestAtTheLimitIsAccepted(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.connect().expectReplies("DEL"+strings.Repeat(" a", resp.MaxArgumentCount-1), ":0")
	})
}

func TestResetEndsAuthentication(t *testing.T) {
	runGateway(t, Options{RequiresAuthentication: true}, func(f *fixture) {
		f.connect().expectReplies("AUTH secret;MULTI;RESET;GET a", "+OK +OK +RESET -NOAUTH")
	})
}

func TestRefusedWatchEndsOnceTheClientKnows(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		f.startOutage()
		client.expectReplies("WATCH a", "-UNAVAILABLE")
		f.injectFaults("CASCADE.WATCH", faultReject)
		client.expectReplies("MULTI;INCR b;EXEC", "+OK +QUEUED *1 :1")
		client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "-OOM +OK +QUEUED *-1")
	})
}

func TestReadThatWouldBeCachedIsRefused(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		const refusal = "-ERR client-side caching is not supported"
		f.connect().expectReplies("CLIENT CACHING YES;GET a;GET a", refusal+" "+refusal+" $-1")
	})
}

func TestLastPartOfPipelineNeverInvitesRetry(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("INCR b", ":1")
		f.startOutage()
		client.expectReplies("INCR a", "-UNAVAILABLE")
	})
}
