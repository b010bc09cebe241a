package gateway

import (
	"context"
	"net"
	"time"

	"example.com/cascade/internal/model/resp"
)

const (
	// responseTimeout replaces a silent connection when no failover is announced.
	responseTimeout = 10 * time.Second
	// replacementGrace lets a primary that has handed over deliver its last replies.
	replacementGrace = 20 * time.Millisecond
	// maxInlineWriteSize fits in the socket buffers. A larger write runs beside the
	// reads, because a node stops reading while its replies are not consumed.
	maxInlineWriteSize = 32 << 10
)

// upstream is a connection to a primary.
type upstream struct {
	socket   net.Conn
	reader   *resp.Reader
	replaced <-chan struct{}
	close    context.CancelFunc
}

// getUpstream returns a connection to the newest known primary of shard.
func (c *connection) getUpstream(shard int) (*upstream, error) {
	if existing := c.upstreams[shard]; existing != nil {
		select {
		case <-existing.replaced:
			c.closeUpstream(shard)
		default:
			return existing, nil
		}
	}
	socket, replaced, err := c.cluster.DialPrimary(c.ctx, shard)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	go func() {
		select {
		case <-replaced:
			time.Sleep(replacementGrace)
		case <-ctx.Done():
		}
		_ = socket.SetDeadline(time.Now()) // Closing TLS would wait for a silent peer first.
		socket.Close()
	}()
	opened := &upstream{socket: socket, reader: resp.NewReader(socket), replaced: replaced, close: cancel}
	// If the node refuses the credentials, its replies to later requests say so.
	if handshake := c.newHandshake(); handshake.requestCount > 0 {
		if err := opened.exchange([]*operation{handshake}); err != nil {
			cancel()
			return nil, err
		}
	}
	c.upstreams[shard] = opened
	return opened, nil
}

func (c *connection) closeUpstream(shard int) {
	if existing := c.upstreams[shard]; existing != nil {
		existing.close()
		c.upstreams[shard] = nil
	}
}

// exchange pipelines the operations and records each outcome. After an error the upstream is unusable.
func (u *upstream) exchange(operations []*operation) error {
	var requests []byte
	for _, pending := range operations {
		requests = append(requests, pending.requests...)
	}
	// A failure of these calls also fails a read below.
	_ = u.socket.SetDeadline(time.Now().Add(responseTimeout))
	writeRequests := func() { _, _ = u.socket.Write(requests) }
	if len(requests) <= maxInlineWriteSize {
		writeRequests()
	} else {
		go writeRequests()
	}
	var err error
	for _, pending := range operations {
		var reply []byte
		for index := 0; index < pending.requestCount && err == nil; index++ {
			reply, err = u.reader.ReadReply(reply[:0])
		}
		if err != nil {
			pending.recordFailure(true)
		} else {
			pending.recordReply(reply)
		}
	}
	return err
}
