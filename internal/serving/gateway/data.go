package gateway

import (
	"crypto/rand"
	"strconv"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// maxSharedRequestSize is the size above which a request would delay the others on a shared link.
const maxSharedRequestSize = 32 << 10

// watch is the state of the WATCH commands that precede one EXEC.
type watch struct {
	shard int
	// link received the first WATCH. No other connection knows the watched keys.
	link *link
	// isLost is set once any of the requests has failed. EXEC then aborts.
	isLost bool
}

// bindLink reports whether primary is the link that holds all the watched keys.
func (w *watch) bindLink(primary *link) bool {
	if w.link == nil {
		w.link = primary
	}
	return w.link == primary && !w.isLost
}

// handleDataCommand validates the request as a node would. A transaction is
// queued here and sent whole, because its shard is unknown before its first key.
func (c *connection) handleDataCommand(name string) {
	added := &operation{}
	added.appendRequest(c.call.Arguments)
	localReply := resp.Writer{Version: c.forwarder.identity.version}
	needsExecution := c.session.Prepare(&c.call, &localReply)
	switch {
	case !needsExecution:
		c.addOperation(&operation{reply: localReply.Buffer})
	case c.call.IsKeyScan() && c.call.Slot() == command.NoSlot && c.options.Cluster.ShardCount() > 1:
		c.addError(errorcode.Generic.Sprintf("SCAN covers one shard; send it to each primary directly"))
	case name == "exec":
		c.addTransaction(added)
	case name == "watch":
		c.addWatch(added)
	case c.call.IsIdempotent():
		c.routeOperation(added)
	default:
		c.addIdempotentWrite()
	}
	if !c.session.IsWatching() {
		c.watch = nil
	}
	if c.session.IsQueueing() {
		c.transaction.appendOperation(added)
	} else {
		c.transaction = operation{}
	}
}

func (c *connection) findShard() int {
	if c.call.Slot() == command.NoSlot {
		return c.homeShard
	}
	return hashslot.FindShard(c.call.Slot(), c.options.Cluster.ShardCount())
}

func (c *connection) findLane(added *operation) lane {
	switch {
	// HGETALL is how a payment is read back. Other ranges can be long.
	case added.watch != nil, len(added.requests) > maxSharedRequestSize, c.call.MayBeLarge() && c.call.Name() != "hgetall":
		return laneDedicated
	case c.call.IsWrite():
		return laneWrite
	default:
		return laneRead
	}
}

func (c *connection) routeOperation(added *operation) {
	added.shard, added.lane, added.isIdempotent = c.findShard(), c.findLane(added), c.call.IsIdempotent()
	if added.watch != nil && added.watch.shard != added.shard {
		added.watch.isLost = true
		c.addError(errorcode.CrossSlot.Sprintf("Keys in request don't hash to the same slot"))
		return
	}
	c.addOperation(added)
}

// addIdempotentWrite sends the write inside IDEMPOTENT, so that it can be retried.
func (c *connection) addIdempotentWrite() {
	issuedAtMs := strconv.AppendInt(nil, time.Now().UnixMilli(), 10)
	prefix := [][]byte{[]byte("IDEMPOTENT"), c.call.Keys()[0], issuedAtMs, []byte(rand.Text()), []byte(c.call.Name())}
	added := &operation{shard: c.findShard(), isIdempotent: true, stripsToken: !c.call.IsWrapped()}
	added.appendRequest(append(prefix, c.call.Operands()...))
	added.lane = c.findLane(added)
	c.addOperation(added)
}

// newUnwatchOperation starts an operation by clearing watches that the client has abandoned.
func newUnwatchOperation() *operation {
	unwatch := &operation{}
	unwatch.appendRequest([][]byte{[]byte("UNWATCH")})
	return unwatch
}

func (c *connection) addWatch(request *operation) {
	added := &operation{}
	if c.watch == nil {
		c.watch, added = &watch{shard: c.findShard()}, newUnwatchOperation()
	}
	added.appendOperation(request)
	added.watch = c.watch
	c.routeOperation(added)
}

func (c *connection) addTransaction(exec *operation) {
	added := &operation{}
	if c.watch == nil {
		added = newUnwatchOperation()
	}
	added.appendOperation(&c.transaction)
	added.appendOperation(exec)
	added.watch, added.isTransaction = c.watch, true
	c.routeOperation(added)
}
