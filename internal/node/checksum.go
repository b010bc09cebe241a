package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// maxChecksumJobs bounds the scans that run at once, and the results kept.
const maxChecksumJobs = 3

// checksumJob is a scan of the state at one checksum frame.
type checksumJob struct {
	cancel context.CancelFunc
	done   chan struct{}
	result nodeapi.Checksum
	err    error
}

type checksumJobs struct {
	mutex sync.Mutex
	jobs  []*checksumJob // oldest first
}

func (c *checksumJobs) add(job *checksumJob) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.jobs) == maxChecksumJobs {
		c.jobs[0].cancel()
		c.jobs = slices.Delete(c.jobs, 0, 1)
	}
	c.jobs = append(c.jobs, job)
}

func (c *checksumJobs) find(sequence gtid.Sequence) *checksumJob {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, job := range c.jobs {
		if job.result.GTID.Sequence == sequence {
			return job
		}
	}
	return nil
}

// startChecksum captures the state, which must end at id, and scans it in the
// background.
func (r *ReplicaRuntime) startChecksum(id gtid.GTID) error {
	state, err := r.engine.NewSnapshot()
	if err != nil {
		return fmt.Errorf("capture the state at gtid=%s: %w", id, err)
	}
	ctx, cancel := context.WithCancel(r.ctx)
	job := &checksumJob{cancel: cancel, done: make(chan struct{}), result: nodeapi.Checksum{GTID: id}}
	r.applier.checksums.add(job)
	r.spawn(func(context.Context) error {
		defer close(job.done)
		defer cancel()
		checksum, err := r.repairs.ComputeChecksum(ctx, state)
		job.result.Hash, job.result.KeyCount, job.err = checksum.Hash, checksum.KeyCount, err
		if err == nil {
			job.err = findDamagedCollections(ctx, state, &job.result)
		}
		return state.Close()
	})
	return nil
}

// maxNamedDamageCount bounds the keys that a checksum names.
const maxNamedDamageCount = 100

// findDamagedCollections adds to result what a comparison of replicas cannot show, because all have it.
func findDamagedCollections(ctx context.Context, state *storage.Snapshot, result *nodeapi.Checksum) error {
	var yielder wakeup.Yielder
	return state.VisitValues(ctx, func(key, value []byte) error {
		yielder.YieldIfDue()
		damage, err := command.CheckCollection(value, state.IterateElements)
		if err == nil && damage == "" {
			damage, err = command.CheckAccount(key, value, state.IterateElements)
		}
		if err != nil {
			return fmt.Errorf("check key=%q: %w", key, err)
		}
		if damage != "" {
			if result.DamagedCount++; result.DamagedCount <= maxNamedDamageCount {
				result.Damaged = append(result.Damaged, fmt.Sprintf("key=%.512q: %s", key, damage))
			}
		}
		return nil
	})
}

// waitForChecksum returns the checksum at the frame that ends at sequence.
func (r *ReplicaRuntime) waitForChecksum(ctx context.Context, sequence gtid.Sequence) (nodeapi.Checksum, error) {
	var job *checksumJob
	err := r.waitUntil(ctx, func() bool {
		isPassed := r.applier.finishedSequence.Load() >= uint64(sequence)
		job = r.applier.checksums.find(sequence)
		return job != nil || isPassed
	})
	if err != nil {
		return nodeapi.Checksum{}, fmt.Errorf("wait for sequence=%d, applied=%d: %w", sequence, r.engine.AppliedSequence(), err)
	}
	if job == nil {
		return nodeapi.Checksum{}, fmt.Errorf("no checksum at sequence=%d: the node has restarted or begun newer ones; verify again", sequence)
	}
	select {
	case <-job.done:
		return job.result, job.err
	case <-ctx.Done():
		return nodeapi.Checksum{}, ctx.Err()
	}
}
