package simulator

import (
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/cleanup"
	"example.com/cascade/internal/serving/command"
)

// ScanValues implements cleanup.Storage. It visits every value in one call.
func (e *engine) ScanValues(_ uint64, _ int, visit func(key, value []byte)) (uint64, error) {
	e.keys.Scan(func(key string, stored storedValue) bool {
		if stored.kind == writeset.Put && stored.value != writeset.ExpiredValue {
			visit([]byte(key), []byte(stored.value))
		}
		return true
	})
	return 0, nil
}

// ScanRecords implements cleanup.Storage. It visits every record in one call.
func (e *engine) ScanRecords(_, _ int64, visit func(writeset.Write)) (int64, error) {
	e.keys.Scan(func(key string, stored storedValue) bool {
		if stored.kind != writeset.Put && stored.value != writeset.ExpiredValue {
			visit(writeset.Write{Kind: stored.kind, Key: []byte(key), Value: []byte(stored.value)})
		}
		return true
	})
	return 0, nil
}

// Flush implements cleanup.Storage.
func (*engine) Flush() error { return nil }

// cleaner runs the production cleanup of one term.
type cleaner struct {
	job       *cleanup.Job
	forkCount int
	isWaiting bool
}

func (t *term) advanceCleanup() {
	ownership, c := t.progress.CommittedOwnership, &t.cleaner
	forks := ownership.ListForks()
	if len(forks) == 0 || c.isWaiting || t.progress.LeaderEpoch != t.epoch || t.engine.Applied().Position().Epoch != t.epoch ||
		forks[len(forks)-1].Last.Sequence > t.engine.AppliedSequence() {
		return
	}
	splits := t.listChildSplits(forks)
	if slices.ContainsFunc(splits, func(sp *splitter) bool { return !sp.buildRoutes().IsDetachedChild(sp.request.Child) }) {
		return
	}
	readChannels := func() (channel.State, error) { return command.ReadChannels(t.engine, t.clusterShard.shardIndex) }
	var err error
	if c.forkCount != len(forks) {
		if c.job, err = cleanup.NewJob(&t.engine, ownership, readChannels); err != nil {
			panic(err)
		}
		c.forkCount = len(forks)
	}
	if c.job.IsDone() {
		return
	}
	step, err := c.job.PlanStep(t.epoch)
	if err != nil {
		panic(err)
	}
	if c.isWaiting = step.Call != nil; c.isWaiting {
		for _, sp := range splits {
			sp.checkDeletion()
		}
		t.Execute(step.Call, func(isCommitted bool) {
			if c.isWaiting = false; isCommitted {
				c.job.CompleteStep(step)
				t.statistics["cleaned_key"] += step.DeletionCount
			}
		})
	}
}
