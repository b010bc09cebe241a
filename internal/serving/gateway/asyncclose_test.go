package gateway

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/resp"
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
