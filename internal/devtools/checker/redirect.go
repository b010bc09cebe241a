package checker

import (
	"sync"

	"github.com/gomodule/redigo/redis"
)

// DisableForwarding precedes the first request of a new connection with CLIENT CAPA redirect,
// so that every reply is the node's own, as checks of P2 require. It does not wait for the
// node, which may be paused.
func DisableForwarding(connection redis.Conn) redis.Conn {
	_ = connection.Send("CLIENT", "CAPA", "redirect") // Send only buffers.
	return &unforwardedConnection{Conn: connection}
}

type unforwardedConnection struct {
	redis.Conn
	capabilityReply sync.Once
}

// discardCapabilityReply ignores errors: a release without forwarding refuses the
// command, and a broken connection fails the caller's request too.
func (c *unforwardedConnection) discardCapabilityReply() { _, _ = c.Conn.Receive() }

func (c *unforwardedConnection) Receive() (any, error) {
	c.capabilityReply.Do(c.discardCapabilityReply)
	return c.Conn.Receive()
}

func (c *unforwardedConnection) Do(name string, arguments ...any) (any, error) {
	c.capabilityReply.Do(func() {
		_ = c.Flush()
		c.discardCapabilityReply()
	})
	return c.Conn.Do(name, arguments...)
}
