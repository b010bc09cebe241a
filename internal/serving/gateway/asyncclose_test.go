package gateway

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func newServerTLS(t *testing.T) *tls.Config {
	directory := t.TempDir()
	authority, err := network.OpenAuthority(directory, "test")
	if err == nil {
		err = authority.Issue("gateway", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	identity, err := network.New(network.Options{TLSDirectory: directory, Identity: "gateway"})
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{GetConfigForClient: identity.NewServerTLS(tls.NoClientCert)}
}

func (f *fixture) connectRedisPyWithTLS() *testClient {
	c := f.connect()
	c.socket = tls.Client(c.socket, &tls.Config{InsecureSkipVerify: true})
	c.reader = resp.NewReader(c.socket)
	c.expectReplies("CLIENT SETINFO LIB-NAME redis-py;GET other", "+OK $-1")
	return c
}

// After its timeout, redis.asyncio discards the reply that the gateway writes before it reads close_notify.
func TestWriteOfAsyncioIsRememberedOnlyIfCloseNotifyFollowsLateReply(t *testing.T) {
	closeNotify := (*tls.Conn).CloseWrite
	closeSocket := func(socket *tls.Conn) error { return socket.NetConn().Close() }
	write := "SET a " + strings.Repeat("x", 5000) // Inputs of over 4 KiB count as parts of one pipeline.
	for name, test := range map[string]struct {
		writeCount int
		replyDelay time.Duration
		close      func(*tls.Conn) error
		expected   string
	}{
		"late reply":         {1, 2100 * time.Millisecond, closeNotify, "-UNCERTAIN"},
		"prompt reply":       {1, 0, closeNotify, "+OK"},
		"long run of writes": {25, 100 * time.Millisecond, closeNotify, "+OK"},
		"synchronous client": {1, 2100 * time.Millisecond, closeSocket, "+OK"},
	} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, Options{TLS: newServerTLS(t)}, func(f *fixture) {
				c := f.connectRedisPyWithTLS()
				f.connectRedisPyWithTLS().expectReplies("SET large "+strings.Repeat("x", 200<<10), "+OK")
				for range test.writeCount {
					c.send("GET large;" + write)
					time.Sleep(test.replyDelay) // The first reply fills the socket's buffer until the client reads.
					if replies := c.readReplies(2); !strings.HasSuffix(replies, " +OK") {
						t.Errorf("got replies=%.80q, expected a value and +OK", replies)
					}
				}
				time.Sleep(time.Millisecond)
				if err := test.close(c.socket.(*tls.Conn)); err != nil {
					t.Error(err)
				}
				c.readReplies(1) // This drains the socket.
				time.Sleep(time.Second)
				f.connectRedisPyWithTLS().expectReplies(write, test.expected)
			})
		})
	}
}

// After its event loop was blocked, redis.asyncio reads the reply, discards it for the expired timeout, and closes without a reset.
func TestWriteOfAsyncioAppliesOnceAfterStallOfApplication(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		client.send("INCR a")
		time.Sleep(2500 * time.Millisecond)
		client.readReplies(1)
		if err := client.socket.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		reply = f.connect().send("INCR a").readReplies(1)
	})
	if !strings.HasPrefix(reply, "-UNCERTAIN") {
		t.Errorf("the re-sent INCR got reply=%q, expected UNCERTAIN", reply)
	}
}

// The client reads without a pause of 1 s, so its library has not timed out, and the second write is a new one.
func TestNewWriteOfAsyncioSucceedsAfterSlowlyReadPipeline(t *testing.T) {
	const readCount = 25
	var reply string
	runGateway(t, Options{TLS: newServerTLS(t)}, func(f *fixture) {
		f.connectRedisPyWithTLS().expectReplies("SET large "+strings.Repeat("x", 200<<10), "+OK")
		client := f.connectRedisPyWithTLS()
		client.send("SET a 1;" + repeatRequest("GET large", readCount))
		for range readCount + 1 {
			time.Sleep(100 * time.Millisecond)
			client.readReplies(1)
		}
		time.Sleep(time.Millisecond)
		if err := client.socket.(*tls.Conn).CloseWrite(); err != nil {
			t.Error(err)
		}
		client.readReplies(1) // This drains the socket.
		time.Sleep(time.Second)
		reply = f.connectRedisPyWithTLS().send("SET a 1").readReplies(1)
	})
	if reply != "+OK" {
		t.Errorf("a new SET got reply=%q, expected OK", reply)
	}
}

func TestOnlyCloseThatMayFollowTimeoutOfAsyncioLeavesWrite(t *testing.T) {
	const stallDuration = 2100 * time.Millisecond
	for name, test := range map[string]struct {
		library               string
		readDelay, closeDelay time.Duration
		nextRequest, expected string
	}{
		"stall":                 {"redis-py", stallDuration, time.Millisecond, "", "-UNCERTAIN"},
		"stall of minutes":      {"redis-py", 5 * time.Minute, time.Second, "", "-UNCERTAIN"},
		"three stalls in a row": {"redis-py", stallDuration, 2 * stallDuration, "", "-UNCERTAIN"},
		"short stall":           {"redis-py", 1700 * time.Millisecond, time.Millisecond, "", ":2"},
		"idle connection":       {"redis-py", 0, stallDuration, "", ":2"},
		"close long afterwards": {"redis-py", stallDuration, 4 * stallDuration, "", ":2"},
		"further request":       {"redis-py", stallDuration, time.Millisecond, "PING", ":2"},
		"another library":       {"ioredis", stallDuration, time.Millisecond, "", ":2"},
	} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, Options{}, func(f *fixture) {
				c := f.connect()
				c.expectReplies("CLIENT SETINFO LIB-NAME "+test.library, "+OK")
				c.send("INCR a")
				time.Sleep(test.readDelay)
				if c.readReplies(1); test.nextRequest != "" {
					c.send(test.nextRequest).readReplies(1)
				}
				time.Sleep(test.closeDelay)
				if err := c.socket.Close(); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
				f.connect().expectReplies("INCR a", test.expected)
			})
		})
	}
}

// The library has timed out, and the reply arrives before its close. Neither client of redis-py then resets the connection first.
func TestWriteOfRedisPyIsRememberedIfCloseFollowsLateReply(t *testing.T) {
	write := "SET a " + strings.Repeat("x", 40<<10) // The gateway waits longer for a large write.
	for closeDelay, expected := range map[time.Duration]string{250 * time.Millisecond: "-UNCERTAIN", 1200 * time.Millisecond: "+OK"} {
		runGateway(t, Options{}, func(f *fixture) {
			c := f.connect()
			c.expectReplies("CLIENT SETINFO LIB-NAME redis-py;"+write, "+OK +OK")
			time.Sleep(time.Second)
			f.Update(func(state *routingtest.State) { state.LinkDelay = 2 * time.Second })
			c.send(write).readReplies(1)
			f.Update(func(state *routingtest.State) { state.LinkDelay = 0 })
			time.Sleep(closeDelay)
			if err := c.socket.Close(); err != nil {
				t.Error(err)
			}
			time.Sleep(5 * time.Second)
			f.connect().expectReplies(write, expected)
		})
	}
}
