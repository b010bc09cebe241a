package executor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
)

// monitor holds what the node last reported, and wakes those who wait for it.
type monitor struct {
	// wake holds a signal for the executor's goroutine.
	wake wakeup.Signal
	// needsApplied is set while the executor waits for storage to advance.
	needsApplied   atomic.Bool
	applyRequested wakeup.Signal
	// committedOwnership is that of progress.
	committedOwnership atomic.Pointer[split.Ownership]

	mutex    sync.Mutex
	progress shard.Progress
	// finalProgress is the last report of the last epoch that this node led. It
	// keeps a commit visible when the next report deposes the node.
	finalProgress shard.Progress
	// primaryChanged is closed and replaced when PrimaryEpoch changes, or the node becomes a candidate.
	primaryChanged chan struct{}
	// roleChanged is closed and replaced when LeaderEpoch changes.
	roleChanged    chan struct{}
	appliedWaiters []appliedWaiter
	// appliedCurrentAt is the CurrentAt of the newest sample that storage has
	// applied, and sample the next report that it has to reach.
	appliedCurrentAt time.Time
	sample           shard.Progress
	arrivals         arrivalRing
}

type appliedWaiter struct {
	sequence gtid.Sequence
	reached  chan struct{}
}

// Observe reports the protocol's progress. It never blocks for long and never
// calls the Replicator, so the node may call it under its own lock.
func (e *Executor) Observe(progress shard.Progress) {
	m := &e.monitor
	m.mutex.Lock()
	previous := m.progress
	m.progress = progress
	m.arrivals.record(gtid.GTID{Epoch: progress.LastEpoch, Sequence: progress.Last})
	e.ObserveOwnership(progress.CommittedOwnership)
	if previous.LeaderEpoch != 0 && previous.LeaderEpoch != progress.LeaderEpoch {
		m.finalProgress = previous
	}
	if previous.PrimaryEpoch != progress.PrimaryEpoch || progress.IsCandidate && !previous.IsCandidate {
		close(m.primaryChanged)
		m.primaryChanged = make(chan struct{})
	}
	if previous.LeaderEpoch != progress.LeaderEpoch {
		close(m.roleChanged)
		m.roleChanged = make(chan struct{})
	}
	m.advanceCurrentAt(e.engine.AppliedSequence())
	m.mutex.Unlock()

	if selectActionableFields(previous) != selectActionableFields(progress) {
		m.wake.Notify()
	}
	if progress.LeaderEpoch == 0 && progress.Commit > previous.Commit && progress.Commit == progress.Last {
		m.applyRequested.Notify()
	}
}

// selectActionableFields clears the fields whose changes need not wake the executor.
func selectActionableFields(progress shard.Progress) shard.Progress {
	progress.Last, progress.LastEpoch, progress.Synced, progress.CurrentAt = 0, 0, 0, time.Time{}
	if progress.LeaderEpoch == 0 {
		progress.Commit = 0
	}
	return progress
}

// ObserveApplied reports that the engine's applied sequence has advanced.
func (e *Executor) ObserveApplied() {
	m := &e.monitor
	m.mutex.Lock()
	applied := e.engine.AppliedSequence()
	m.advanceCurrentAt(applied)
	m.appliedWaiters = slices.DeleteFunc(m.appliedWaiters, func(waiter appliedWaiter) bool {
		if waiter.sequence > applied {
			return false
		}
		close(waiter.reached)
		return true
	})
	if len(m.appliedWaiters) > 0 {
		m.applyRequested.Notify()
	}
	m.mutex.Unlock()

	if m.needsApplied.Load() {
		m.wake.Notify()
	}
}

// ApplyRequested is signalled when a request waits for the engine to advance, and
// when a replica has no uncommitted frame whose apply could be shared.
func (e *Executor) ApplyRequested() <-chan struct{} { return e.monitor.applyRequested }

func (m *monitor) advanceCurrentAt(applied gtid.Sequence) {
	if applied >= m.progress.Commit {
		m.sample = m.progress
	}
	if applied >= m.sample.Commit {
		m.appliedCurrentAt, m.sample = m.sample.CurrentAt, m.progress
	}
}

// Progress returns the node's last report, except that CurrentAt describes the
// engine and not the log, so that a backlog of unapplied frames counts as staleness.
func (e *Executor) Progress() shard.Progress {
	m := &e.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress := m.progress
	progress.CurrentAt = m.appliedCurrentAt
	return progress
}

// WaitUntilApplied blocks until the engine has applied sequence or ctx ends,
// and reports whether it has.
func (e *Executor) WaitUntilApplied(ctx context.Context, sequence gtid.Sequence) bool {
	m := &e.monitor
	m.mutex.Lock()
	if e.engine.AppliedSequence() >= sequence {
		m.mutex.Unlock()
		return true
	}
	waiter := appliedWaiter{sequence, make(chan struct{})}
	m.appliedWaiters = append(m.appliedWaiters, waiter)
	m.applyRequested.Notify()
	m.mutex.Unlock()

	select {
	case <-waiter.reached:
		return true
	case <-ctx.Done():
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.appliedWaiters = slices.DeleteFunc(m.appliedWaiters, func(other appliedWaiter) bool { return other == waiter })
		return false
	}
}

// WaitForPrimary blocks until the node knows a primary of an epoch above
// afterEpoch or becomes a candidate, or ctx ends.
func (e *Executor) WaitForPrimary(ctx context.Context, afterEpoch gtid.Epoch) {
	m := &e.monitor
	for ctx.Err() == nil {
		m.mutex.Lock()
		epoch, changed := m.progress.PrimaryEpoch, m.primaryChanged
		m.mutex.Unlock()
		if epoch > afterEpoch {
			return
		}
		select {
		case <-changed:
			if e.Progress().IsCandidate {
				return
			}
		case <-ctx.Done():
		}
	}
}

// WaitForRoleChange blocks until Progress.LeaderEpoch is no longer leaderEpoch, or ctx ends.
func (e *Executor) WaitForRoleChange(ctx context.Context, leaderEpoch gtid.Epoch) {
	m := &e.monitor
	m.mutex.Lock()
	current, changed := m.progress.LeaderEpoch, m.roleChanged
	m.mutex.Unlock()
	if current == leaderEpoch {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
