package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/cascade/client"
)

// Marker is the measurement of a run, which tells the requests that overlap a re-parent from the others.
type Marker interface {
	// Start and End delimit the measured period.
	Start() time.Time
	End() time.Time
	// Mark runs action, and marks the requests that overlap it.
	Mark(action func())
}

// Disruption is a planned Event, with the period in which it explains a change of primary.
type Disruption struct {
	Event
	End time.Time `json:"end"`
}

// Disruptor applies a Churn to a cluster whose load comes from elsewhere.
type Disruptor struct {
	run Run
}

// NewDisruptor returns a Disruptor that re-parents the nodes of options.Shards. Its faults and switchovers hit any shard.
// It uses only the Admin, Shards, Seed and Log of options, and the Start, Duration and Churn of schedule.
func NewDisruptor(ctx context.Context, clusterClient *client.Client, options Options, schedule Schedule) (*Disruptor, error) {
	b := &Bench{options: options, client: clusterClient}
	for _, shard := range clusterClient.ListShards() {
		b.streams = append(b.streams, stream{shard: shard})
	}
	d := &Disruptor{Run{bench: b, schedule: schedule}}
	if err := d.run.prepare(ctx); err != nil {
		return nil, err
	}
	d.run.churner.shards = clusterClient.ListShards()
	return d, nil
}

// Run returns once the marker's period has ended, and every disruption is undone. The Reparents have no latencies.
func (d *Disruptor) Run(ctx context.Context, marker Marker) (disruptions []Disruption, moves Reparents, err error) {
	var group sync.WaitGroup
	if interval := d.run.schedule.Churn.ReparentInterval; interval > 0 && len(d.run.bench.options.Shards) > 0 {
		pollCtx, cancel := context.WithDeadline(ctx, marker.End())
		defer cancel()
		group.Go(func() { d.run.monitor.poll(pollCtx, marker.Start()) })
		group.Go(func() { d.run.reparenter.run(ctx, marker, interval) })
	}
	err = d.run.churner.run(ctx, marker.Start(), marker.End())
	group.Wait()
	for _, event := range d.run.churner.events {
		disruptions = append(disruptions, Disruption{event, event.end.Add(postFailoverWindow)})
	}
	return disruptions, d.run.reparenter.result, errors.Join(err, ctx.Err())
}
