package controller

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
)

const (
	leaderKey = "leader"
	// The leader rewrites leaderKey at every renewalInterval. The others take
	// over when they have seen no change for leaderTimeout on their own clocks.
	renewalInterval = 400 * time.Millisecond
	leaderTimeout   = 2 * time.Second
)

// election picks the controller that repairs trees and runs operations. It
// does not use an etcd lease, which etcd extends whenever its own leader
// changes: exactly when a zone was lost.
type election struct {
	store  *metadata.Store
	id     string
	logger *slog.Logger

	mutex sync.Mutex
	// record names the leader. It was last seen to change at changedAt.
	record    metadata.Document
	changedAt time.Time
}

// getLeader returns the ID of a leader that renewed recently, or "".
func (e *election) getLeader() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.changedAt) > leaderTimeout {
		return ""
	}
	return string(e.record.Value)
}

func (e *election) isLeader() bool { return e.getLeader() == e.id }

// run calls lead for each term of this controller, with a context that ends
// with the term, until ctx ends.
func (e *election) run(ctx context.Context, lead func(context.Context)) {
	for {
		if e.campaign(ctx); e.isLeader() {
			e.serveTerm(ctx, lead)
		}
		if !wakeup.Sleep(ctx, renewalInterval) {
			return
		}
	}
}

func (e *election) serveTerm(ctx context.Context, lead func(context.Context)) {
	e.logger.Info("became the leading controller")
	termContext, endTerm := context.WithCancel(ctx)
	var term sync.WaitGroup
	term.Go(func() { lead(termContext) })
	for e.isLeader() && wakeup.Sleep(ctx, renewalInterval) {
		e.campaign(ctx)
	}
	endTerm()
	term.Wait()
	e.logger.Info("stopped being the leading controller")

	if ctx.Err() != nil { // Resigning saves the next leader a timeout, if it succeeds.
		resignContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewalInterval)
		defer cancel()
		_, _ = e.store.SwapDocument(resignContext, metadata.Document{Key: leaderKey, Revision: e.record.Revision})
	}
}

// campaign renews or takes the leadership if it can. A failure needs no
// handling: the record ages, and the next round tries again.
func (e *election) campaign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	record, err := e.store.ReadDocument(ctx, leaderKey)
	if err != nil {
		return
	}
	if string(record.Value) != e.id {
		if e.observe(record); e.getLeader() != "" {
			return
		}
	}
	record.Value = []byte(e.id)
	if record.Revision, err = e.store.SwapDocument(ctx, record); err == nil {
		e.observe(record)
	}
}

func (e *election) observe(record metadata.Document) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if record.Revision != e.record.Revision {
		e.record, e.changedAt = record, time.Now()
	}
}
