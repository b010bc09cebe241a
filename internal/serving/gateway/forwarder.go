package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/model/resp"
)

const (
	// retryTimeout is twice the promised failover time.
	retryTimeout = time.Minute
	// The delay between attempts on the same primary doubles within these bounds.
	// A new primary is tried without delay.
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 64 * time.Millisecond
	// replacementGrace lets a primary that has handed over deliver the replies of
	// requests that are not safe to re-send.
	replacementGrace = 20 * time.Millisecond
)

// forwarder executes one client's operations on the primaries.
type forwarder struct {
	ctx      context.Context
	pool     *linkPool
	identity identity
	// dedicatedLinks is indexed by shard. An entry is nil until it is needed.
	dedicatedLinks []*link
}

// execute finishes every operation, in parallel across shards.
func (f *forwarder) execute(operations []*operation) {
	pending := slices.DeleteFunc(slices.Clone(operations), (*operation).isFinished)
	if len(pending) == 0 {
		return
	}
	if !slices.ContainsFunc(pending, func(other *operation) bool { return other.shard != pending[0].shard }) {
		f.executeOnShard(pending[0].shard, pending)
		return
	}
	pendingByShard := map[int][]*operation{}
	for _, unfinished := range pending {
		pendingByShard[unfinished.shard] = append(pendingByShard[unfinished.shard], unfinished)
	}
	var shards sync.WaitGroup
	for shard, pending := range pendingByShard {
		shards.Go(func() { f.executeOnShard(shard, pending) })
	}
	shards.Wait()
}

func (f *forwarder) executeOnShard(shard int, pending []*operation) {
	start := time.Now()
	for delay := minRetryDelay; time.Since(start) < retryTimeout && f.ctx.Err() == nil; {
		route, err := f.pool.cluster.GetRoute(f.ctx, shard)
		if err == nil {
			if pending = f.attempt(shard, route, pending); len(pending) == 0 {
				return
			}
		}
		select {
		case <-route.Replaced:
			delay = minRetryDelay
		case <-time.After(delay):
			if delay = min(2*delay, maxRetryDelay); delay == maxRetryDelay {
				f.pool.cluster.RefreshRoute(shard)
			}
		}
	}
	for _, abandoned := range pending {
		abandoned.abandon(fmt.Sprintf("no primary of shard=%d answered within timeout=%v", shard, retryTimeout))
	}
}

// attempt sends operations to the primary of route once, and returns those to retry.
func (f *forwarder) attempt(shard int, route client.Route, operations []*operation) []*operation {
	primary := f.selectLink(shard, route.Primary, operations)
	for _, pending := range operations {
		if pending.watch != nil && !pending.watch.bindLink(primary) && pending.isTransaction {
			pending.reply = encodeReply(f.identity.version, (*resp.Writer).WriteNullArray)
		}
	}
	if operations = slices.DeleteFunc(operations, (*operation).isFinished); len(operations) == 0 {
		return nil
	}
	replies, wasSent := f.waitForReplies(primary.send(operations), route.Replaced, operations)
	for index, sent := range operations {
		if index < len(replies) {
			sent.recordReply(replies[index])
		} else {
			sent.recordFailure(wasSent)
		}
	}
	return slices.DeleteFunc(operations, (*operation).isFinished)
}

// waitForReplies gives up on a primary that is replaced, because that may never answer.
func (f *forwarder) waitForReplies(x *exchange, replaced <-chan struct{}, operations []*operation) (replies [][]byte, wasSent bool) {
	select {
	case <-x.done:
	case <-replaced:
		if slices.ContainsFunc(operations, func(sent *operation) bool { return !sent.isIdempotent }) {
			select {
			case <-x.done:
			case <-time.After(replacementGrace):
			}
		}
	}
	select {
	case <-x.done:
		return x.replies, x.wasSent
	default:
		return nil, true
	}
}

func (f *forwarder) selectLink(shard int, address string, operations []*operation) *link {
	highest := laneWrite
	for _, pending := range operations {
		highest = max(highest, pending.lane)
	}
	if highest != laneDedicated {
		return f.pool.getLink(linkKey{f.identity, shard, highest}, address)
	}
	if existing := f.dedicatedLinks[shard]; existing == nil || existing.isClosed() || existing.address != address {
		f.closeDedicatedLink(shard)
		f.dedicatedLinks[shard] = openLink(f.ctx, f.pool.cluster, address, f.identity)
	}
	return f.dedicatedLinks[shard]
}

func (f *forwarder) closeDedicatedLink(shard int) {
	if existing := f.dedicatedLinks[shard]; existing != nil {
		existing.close()
	}
}

// changeIdentity adopts an identity that the dedicated link of acceptingShard already has.
func (f *forwarder) changeIdentity(changed identity, acceptingShard int) {
	f.identity = changed
	for shard := range f.dedicatedLinks {
		if shard != acceptingShard {
			f.closeDedicatedLink(shard)
		}
	}
}
