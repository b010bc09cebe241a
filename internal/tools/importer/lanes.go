package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"
	"github.com/zeebo/xxh3"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
)

const (
	lanesPerShard = 16
	maxLaneCount  = 128
	batchSize     = 500
	// A lane sends all its queued batches together, so that one account with most of the payments does not wait for a round trip after each.
	maxQueuedBatchCount = 16
	// An import fails if an overload has refused a whole batch maxStalledCount times in a row.
	overloadPause   = 500 * time.Millisecond
	maxStalledCount = 120
)

// request is a command that is safe to repeat, about one account.
type request struct {
	command []string
	// onReply runs on the lane's goroutine. It gets a result, or a refusal of this row alone.
	onReply func(client.Reply)
}

// lane sends the requests of some accounts in order, one batch at a time.
type lane struct {
	open    []request
	batches chan []request
}

// runLanes calls produce with a function that queues a request, and returns once all have their replies.
func runLanes(ctx context.Context, cluster *client.Client, produce func(ctx context.Context, send func(request)) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var senders sync.WaitGroup
	lanes := make([]lane, min(lanesPerShard*len(cluster.ListShards()), maxLaneCount))
	for index := range lanes {
		lanes[index].batches = make(chan []request, maxQueuedBatchCount)
		senders.Go(func() {
			for batch := range lanes[index].batches {
				for range len(lanes[index].batches) {
					batch = append(batch, <-lanes[index].batches...)
				}
				if err := sendBatch(ctx, cluster, batch); err != nil {
					cancel(err)
				}
			}
		})
	}
	err := produce(ctx, func(next request) {
		key := next.command[1]
		target := &lanes[hashslot.Compute([]byte(key))*(len(lanes)/lanesPerShard)/hashslot.Count*lanesPerShard+int(xxh3.HashString(key)%lanesPerShard)]
		if target.open = append(target.open, next); len(target.open) == batchSize {
			target.batches <- target.open
			target.open = make([]request, 0, batchSize)
		}
	})
	if err != nil {
		cancel(err)
	}
	for index := range lanes {
		lanes[index].batches <- lanes[index].open
		close(lanes[index].batches)
	}
	senders.Wait()
	return context.Cause(ctx)
}

// sendBatch repeats the requests that are refused for an overload. Such a refusal extends to all later requests for its shard, which keeps an account's order.
func sendBatch(ctx context.Context, cluster *client.Client, batch []request) error {
	for stalledCount := 0; ctx.Err() == nil; wakeup.Sleep(ctx, overloadPause) {
		commands := make([][]string, len(batch))
		for index := range batch {
			commands[index] = batch[index].command
		}
		var refused []request
		for index, reply := range cluster.ReadBatch(ctx, commands) { // It retries as it does for a read.
			switch err := reply.Error(); {
			case errors.Is(err, client.ErrOverloaded) && stalledCount < maxStalledCount:
				refused = append(refused, batch[index])
			case err != nil && isVersionRefusal(err):
				return fmt.Errorf("account=%q: %w; this import needs nodes of release 0.6.0, and with payments format version 6", commands[index][1], err)
			case err != nil && errorcode.Parse(err.Error()) == errorcode.NoPermission:
				return fmt.Errorf("%w; an import needs a --user whose role may write", err)
			case err != nil && getRefusal(err) == "":
				return fmt.Errorf("account=%q: %w; run the same command again to resume", commands[index][1], err)
			default:
				batch[index].onReply(reply)
			}
		}
		if len(refused) == 0 {
			break
		}
		if stalledCount++; len(refused) < len(batch) {
			stalledCount = 0
		}
		batch = refused
	}
	return nil // runLanes reports the cause of ctx.
}

// isVersionRefusal recognizes a shard that cannot take any row. A node of 0.5.0 takes KEEP for a malformed floor or freeze.
func isVersionRefusal(err error) bool {
	refusal := getRefusal(err)
	return strings.HasPrefix(refusal, "ERR 'cascade.") || strings.HasPrefix(refusal, "ERR unknown command") || strings.HasPrefix(refusal, "ERR wrong number of arguments") ||
		refusal == "ERR syntax error" || refusal == "ERR value is not an integer or out of range" || strings.HasPrefix(refusal, "ERR ACCOUNT.FREEZE takes")
}

// getRefusal returns the message of an error that concerns only its row, or "".
func getRefusal(err error) string {
	reply, isReply := errors.AsType[*valkey.ValkeyError](err)
	if !isReply || reply.IsNil() {
		return ""
	}
	message := errorcode.RestoreGenericCode(reply.Error())
	if outcome := errorcode.Classify(message); outcome == errorcode.OutcomeFailed || outcome == errorcode.OutcomeFinal {
		return message
	}
	return ""
}
