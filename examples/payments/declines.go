package main

import (
	"context"
	"sync"

	"example.com/cascade/client"
)

// declineCounter is a minimal fraud check on the change feed. It counts each
// account's declined payments, whichever instance or program sent them.
type declineCounter struct {
	mutex  sync.Mutex
	counts map[string]int // By balance key.
}

func newDeclineCounter() *declineCounter { return &declineCounter{counts: map[string]int{}} }

// followShard counts from the oldest retained transaction until an error. A
// consumer that stores its results would store change.Token with them, and
// resume with ChangeOptions.After.
func (d *declineCounter) followShard(ctx context.Context, cascade *client.Client, shard int) error {
	for change, err := range cascade.Changes(ctx, shard, client.ChangeOptions{Follow: true}) {
		if err != nil {
			return err
		}
		for _, p := range change.Payments {
			if p.Status != "ok" {
				d.mutex.Lock()
				d.counts[p.From]++
				d.mutex.Unlock()
			}
		}
	}
	return nil
}

func (d *declineCounter) getCount(target account) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counts[target.formatBalanceKey()]
}
