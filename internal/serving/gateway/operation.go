package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/model/resp"
)

const (
	// retryTimeout is twice the promised failover time.
	retryTimeout  = time.Minute
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 64 * time.Millisecond
)

// operation is what the gateway sends for one client request: one or more
// requests, of which the client gets the last reply.
type operation struct {
	requests     []byte
	requestCount int
	shard        int
	isIdempotent bool
	// stripsToken is set if the client expects the reply inside [reply, token].
	stripsToken   bool
	isTransaction bool
	watch         *watch

	// reply is nil until the operation is finished.
	reply           []byte
	mayHaveExecuted bool
}

func (o *operation) appendRequest(arguments [][]byte) {
	writer := resp.Writer{Buffer: o.requests}
	writer.WriteRequest(arguments)
	o.requests = writer.Buffer
	o.requestCount++
}

func (o *operation) appendOperation(other *operation) {
	o.requests = append(o.requests, other.requests...)
	o.requestCount += other.requestCount
}

// recordReply finishes the operation unless reply calls for a retry.
func (o *operation) recordReply(reply []byte) {
	if reply[0] != '-' {
		if o.stripsToken {
			reply = reply[len("*2\r\n"):bytes.LastIndexByte(reply, '$')]
		}
		o.reply = reply
		return
	}
	switch code, _, _ := bytes.Cut(reply[1:], []byte(" ")); string(code) {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING":
		o.recordFailure(false)
	case "UNCERTAIN":
		o.recordFailure(true)
	default:
		o.reply = reply
		if o.mayHaveExecuted && isRejection(reply) {
			o.abandon("its retry failed with " + string(bytes.TrimSpace(reply[1:])))
		}
	}
}

// rejectionPrefixes start the errors that a node sends without running the
// command. They say nothing about an earlier attempt.
var rejectionPrefixes = []string{"-OOM ", "-NOAUTH ", "-NOPERM ", "-ERR max number of clients", "-ERR The request was not executed"}

func isRejection(reply []byte) bool {
	return slices.ContainsFunc(rejectionPrefixes, func(prefix string) bool { return bytes.HasPrefix(reply, []byte(prefix)) })
}

// recordFailure finishes the operation only if a retry could execute it twice.
func (o *operation) recordFailure(mayHaveExecuted bool) {
	o.mayHaveExecuted = o.mayHaveExecuted || mayHaveExecuted
	if o.watch != nil {
		o.watch.isLost = true
	}
	if o.mayHaveExecuted && !o.isIdempotent {
		o.abandon("the transaction is not safe to re-send")
	}
}

func (o *operation) abandon(reason string) {
	message := "CLUSTERDOWN the request was not executed: "
	if o.mayHaveExecuted {
		message = "UNCERTAIN the request may have been executed: "
	}
	o.reply = encodeReply(resp.Version2, func(reply *resp.Writer) { reply.WriteError(message + reason) })
}

// executeOperations finishes every operation, in parallel across shards.
func (c *connection) executeOperations(operations []*operation) {
	pendingByShard := map[int][]*operation{}
	for _, pending := range operations {
		if pending.reply == nil {
			pendingByShard[pending.shard] = append(pendingByShard[pending.shard], pending)
		}
	}
	var shards sync.WaitGroup
	for shard, pending := range pendingByShard {
		if len(pendingByShard) == 1 {
			c.executeOnShard(shard, pending)
		} else {
			shards.Go(func() { c.executeOnShard(shard, pending) })
		}
	}
	shards.Wait()
}

func (c *connection) executeOnShard(shard int, pending []*operation) {
	deadline := time.Now().Add(retryTimeout)
	for delay := minRetryDelay; time.Now().Before(deadline) && c.ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		c.attemptOperations(shard, pending)
		if pending = selectUnfinished(pending); len(pending) == 0 {
			return
		}
		time.Sleep(delay)
	}
	for _, abandoned := range pending {
		abandoned.abandon(fmt.Sprintf("no primary of shard=%d answered within timeout=%v", shard, retryTimeout))
	}
}

func selectUnfinished(operations []*operation) []*operation {
	var unfinished []*operation
	for _, candidate := range operations {
		if candidate.reply == nil {
			unfinished = append(unfinished, candidate)
		}
	}
	return unfinished
}

// attemptOperations sends the operations once, if the shard's primary can be reached.
func (c *connection) attemptOperations(shard int, operations []*operation) {
	primary, err := c.getUpstream(shard)
	if err != nil {
		return
	}
	for _, pending := range operations {
		if pending.watch != nil && !pending.watch.bindUpstream(primary) && pending.isTransaction {
			pending.reply = encodeReply(c.version, (*resp.Writer).WriteNullArray)
		}
	}
	if primary.exchange(selectUnfinished(operations)) != nil {
		c.closeUpstream(shard)
	}
}

// bindUpstream reports whether primary is the connection that holds all the watched keys.
func (w *watch) bindUpstream(primary *upstream) bool {
	if w.upstream == nil {
		w.upstream = primary
	}
	return w.upstream == primary && !w.isLost
}
