// Package cleanup plans the transactions with which a primary deletes the keys that splits have given to other shards.
// It has no goroutine and no clock: its caller commits each call, and sets the pace.
package cleanup

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

const (
	// One transaction has at most maxDeletionCount keys, and ends at maxKeySize bytes of them.
	maxDeletionCount = 256
	maxKeySize       = 32 << 10
	// One step scans scanValueCount values, or scanRecordSize bytes of records.
	scanValueCount = 4096
	scanRecordSize = 1 << 20
)

// Storage is the part of a storage.Engine that a Job uses.
type Storage interface {
	command.Reader
	ScanValues(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error)
	ScanRecords(address, size int64, visit func(write writeset.Write)) (next int64, err error)
	Flush() error
}

// Job is the cleanup after the forks of one ownership. It may continue in a later epoch of the same generation.
type Job struct {
	storage      Storage
	ownership    *split.Ownership
	readChannels func() (channel.State, error)
	// awaited has the end of each channel at the job's start. Until those entries are settled, they need the memos of their records.
	awaited []channel.Outbound
	// committed is what the last call has stored, and scanned what follows once pending is deleted.
	committed, scanned command.CleanupProgress
	pending            []command.Deletion
	// address is where the scan of records continues. It is of no use to another node, which starts again.
	address   int64
	isFlushed bool
}

// Step is the result of Job.PlanStep.
type Step struct {
	// Call, unless nil, must commit before Job.CompleteStep is called.
	Call          *command.Call
	DeletionCount int
	// BlockingChannel is set if the job waits for that channel's entries.
	BlockingChannel *channel.ID
	progress        command.CleanupProgress
}

// NewJob needs a storage that has applied every fork of ownership. readChannels returns the shard's channels in it.
func NewJob(storage Storage, ownership *split.Ownership, readChannels func() (channel.State, error)) (*Job, error) {
	progress, progressErr := command.ReadCleanupProgress(storage, ownership)
	channels, err := readChannels()
	if err := cmp.Or(progressErr, err); err != nil {
		return nil, err
	}
	return &Job{storage: storage, ownership: ownership, readChannels: readChannels, awaited: channels.Outbound, committed: progress, scanned: progress}, nil
}

// IsDone reports whether the last call has committed.
func (j *Job) IsDone() bool { return j.committed.Phase == command.CleanupDone }

// PlanStep scans a bounded part of the storage, unless deletions remain from the last scan.
func (j *Job) PlanStep(epoch gtid.Epoch) (step Step, err error) {
	if step.BlockingChannel, err = j.findBlockingChannel(); step.BlockingChannel != nil || err != nil {
		return step, err
	}
	if len(j.pending) == 0 && j.scanned.Phase == j.committed.Phase {
		if err := j.scan(); err != nil {
			j.pending = nil
			return step, err
		}
	}
	for size := 0; step.DeletionCount < min(len(j.pending), maxDeletionCount) && size < maxKeySize; step.DeletionCount++ {
		size += len(j.pending[step.DeletionCount].GetKey())
	}
	if step.progress = j.committed; step.DeletionCount == len(j.pending) {
		step.progress = j.scanned
	}
	if step.DeletionCount > 0 || step.progress.Phase != j.committed.Phase {
		step.Call = command.NewCleanupCall(epoch, j.ownership, j.pending[:step.DeletionCount], step.progress)
	}
	return step, nil
}

// CompleteStep records that the call of the last step has committed. Without it, the next step repeats the deletions, which is harmless.
func (j *Job) CompleteStep(step Step) {
	j.pending, j.committed = j.pending[step.DeletionCount:], step.progress
}

func (j *Job) findBlockingChannel() (*channel.ID, error) {
	if len(j.awaited) == 0 {
		return nil, nil
	}
	state, err := j.readChannels()
	if err != nil {
		return nil, err
	}
	j.awaited = slices.DeleteFunc(j.awaited, func(end channel.Outbound) bool { return state.FindOutbound(end.ID).Settled.Number >= end.Sent.Number })
	if len(j.awaited) == 0 {
		return nil, nil
	}
	return new(j.awaited[0].ID), nil
}

func (j *Job) scan() error {
	if j.scanned.Phase == command.CleanupValues {
		next, err := j.storage.ScanValues(j.scanned.Cursor, scanValueCount, func(key, value []byte) {
			j.addWrite(writeset.Write{Kind: writeset.Put, Key: key, Value: value})
		})
		if err == nil {
			if j.scanned.Cursor = next; next == 0 {
				j.scanned.Phase = command.CleanupRecords
			}
		}
		return err
	}
	if !j.isFlushed { // The scan of records covers only files.
		if err := j.storage.Flush(); err != nil {
			return err
		}
		j.isFlushed = true
	}
	next, err := j.storage.ScanRecords(j.address, scanRecordSize, j.addWrite)
	if err == nil {
		if j.address = next; next == 0 {
			j.scanned.Phase = command.CleanupDone
		}
	}
	return err
}

func (j *Job) addWrite(write writeset.Write) {
	if deletion, found := command.FindDeletion(j.ownership, write); found {
		j.pending = append(j.pending, deletion)
	}
}
