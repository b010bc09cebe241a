package main

import (
	"context"
	"errors"
	"iter"
	"log"
	"sync"
	"time"

	"example.com/cascade/client"
)

// feedRetryDelay follows an error of the change feed.
const feedRetryDelay = time.Second

// changeFeed is the part of *client.Client that a declineCounter uses.
type changeFeed interface {
	Changes(ctx context.Context, shard int, options client.ChangeOptions) iter.Seq2[client.Change, error]
}

// declineCounter is a minimal fraud check on the change feed. It counts each
// account's declined payments, whichever instance or program sent them.
type declineCounter struct {
	mutex  sync.Mutex
	counts map[int]map[string]int // By shard and balance key.
}

func newDeclineCounter() *declineCounter { return &declineCounter{counts: map[int]map[string]int{}} }

// followShard counts from the oldest retained transaction until ctx ends. A consumer
// that stores its results would store change.Token with them.
func (d *declineCounter) followShard(ctx context.Context, feed changeFeed, shard int) error {
	options := client.ChangeOptions{Follow: true}
	for ; ctx.Err() == nil; time.Sleep(feedRetryDelay) {
		if options.After == nil {
			d.mutex.Lock()
			d.counts[shard] = map[string]int{}
			d.mutex.Unlock()
		}
		for change, err := range feed.Changes(ctx, shard, options) {
			if err != nil {
				log.Printf("follow the change feed of shard=%d: %v", shard, err)
				if errors.Is(err, client.ErrPurged) || errors.Is(err, client.ErrForeignToken) {
					options.After = nil // It counts afresh, as after a restart.
				}
				break
			}
			d.countChange(shard, change)
			options.After = &change.Token
		}
	}
	return ctx.Err()
}

func (d *declineCounter) countChange(shard int, change client.Change) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, p := range change.Payments {
		if p.Status != "ok" {
			d.counts[shard][p.From]++
		}
	}
}

func (d *declineCounter) getCount(target account) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, counts := range d.counts {
		count += counts[target.formatBalanceKey()]
	}
	return count
}
