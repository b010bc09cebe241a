package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// maxSmallReadSteps is the number of keys and elements that a small read may visit.
const maxSmallReadSteps = 256

// ErrNotServing reports that AddCommittedRead does not apply: the node is not
// the primary, or its engine lags. Add holds or redirects such a request.
var ErrNotServing = errors.New("committed state is not current")

var errNotSmall = errors.New("read is not small")

// ReadCommitted runs a read-only call on one committed prefix, on the caller's
// goroutine. It grows reservation to cover replies. On an error, replies is unchanged.
func (e *Executor) ReadCommitted(call *command.Call, replies *resp.Writer, reservation *memorybudget.Reservation) error {
	return e.readWithGuard(call, replies, func() error {
		return cmp.Or(e.checkCommittedOwner(call), reservation.Grow(len(replies.Buffer), true))
	})
}

// AddCommittedRead is like Add, but runs the read-only call at once on committed
// state, so that a long read does not delay the executor's goroutine. The
// executor still withholds the reply until the epoch is confirmed (C5).
//
// The stream must have no unanswered request that was given to Add, and group
// must be empty or IsCommittedRead. The error is ErrNotServing, one of package
// memory, or the engine's.
func (e *Executor) AddCommittedRead(group *Group, call *command.Call) (*command.Call, error) {
	progress := e.Progress()
	epoch := gtid.Epoch(e.servingEpoch.Load())
	if epoch == 0 || epoch != progress.LeaderEpoch || group.Len() > 0 && group.readEpoch != epoch {
		return call, ErrNotServing
	}
	// Every reply sent before the call arrived saw at most this sequence.
	visible := max(progress.Commit, gtid.Sequence(e.inheritedSequence.Load()))
	if e.engine.AppliedSequence() < visible {
		ctx, cancel := context.WithTimeout(context.Background(), e.limits.holdTimeout)
		defer cancel()
		if !e.WaitUntilApplied(ctx, visible) {
			return call, ErrNotServing
		}
	}
	requestSize := group.requestSize + getRequestSize(call)
	err := e.readWithGuard(call, &group.Replies, func() error {
		return group.Memory.Grow(requestSize+len(group.Replies.Buffer), true)
	})
	if err != nil {
		return call, err
	}
	if group.Len() == 0 {
		group.readEpoch, group.readSequence = epoch, visible
	}
	return group.appendRequest(request{call: call}), nil
}

// IsSmallRead reports whether the read-only call is short enough for the
// executor's goroutine. It tries the call on committed state, which also brings
// its elements into the engine's cache.
func (e *Executor) IsSmallRead(call *command.Call) bool {
	var replies resp.Writer
	stepCount := 0
	return nil == e.readWithGuard(call, &replies, func() error {
		if stepCount++; stepCount > maxSmallReadSteps || len(replies.Buffer) > maxRetainedBufferSize {
			return errNotSmall
		}
		return nil
	})
}

func (e *Executor) readWithGuard(call *command.Call, replies *resp.Writer, check func() error) error {
	start := len(replies.Buffer)
	err := e.engine.View(func(view storage.Reader) error {
		return command.ExecuteRead(call, e.settings.Shard, newAnnouncingReader(view, check), replies)
	})
	if err == nil {
		err = check()
	}
	if err != nil {
		replies.Buffer = replies.Buffer[:start]
	}
	return err
}

// maxNamedValueSize bounds the values that a read names, which need not be in its reply.
const maxNamedValueSize = command.MaxReplySize

var errNamedValuesTooLarge = limitError{fmt.Errorf("it names values of more than %d bytes", maxNamedValueSize)}

// meteredReader fails once it has returned more than maxNamedValueSize.
type meteredReader struct {
	storage.Reader
	size int
}

func (r *meteredReader) Get(key, buffer []byte) ([]byte, bool, error) {
	return r.read(key, buffer, false)
}

func (r *meteredReader) GetElement(key, buffer []byte) ([]byte, bool, error) {
	return r.read(key, buffer, true)
}

func (r *meteredReader) read(key, buffer []byte, isElement bool) ([]byte, bool, error) {
	if r.size > maxNamedValueSize {
		return buffer, false, errNamedValuesTooLarge
	}
	value, exists, err := readValue(r.Reader, key, buffer, isElement)
	r.size += len(value) - len(buffer)
	return value, exists, err
}

// guardedReader calls check before each read and each visit, and fails with its
// error. That stops a command whose reply outgrows its memory.
type guardedReader struct {
	reader storage.Reader
	check  func() error
}

func (r *guardedReader) Get(key, buffer []byte) ([]byte, bool, error) {
	if err := r.check(); err != nil {
		return buffer, false, err
	}
	return r.reader.Get(key, buffer)
}

func (r *guardedReader) GetElement(key, buffer []byte) ([]byte, bool, error) {
	if err := r.check(); err != nil {
		return buffer, false, err
	}
	return r.reader.GetElement(key, buffer)
}

func (r *guardedReader) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	checkErr := r.check()
	if checkErr != nil {
		return checkErr
	}
	err := r.reader.IterateElements(lower, upper, reverse, func(key, value []byte) bool {
		checkErr = r.check()
		return checkErr == nil && visit(key, value)
	})
	return errors.Join(err, checkErr)
}

func (r *guardedReader) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (uint64, error) {
	checkErr := r.check()
	if checkErr != nil {
		return 0, checkErr
	}
	next, err := r.reader.ScanKeys(cursor, count, func(key, value []byte) {
		if checkErr == nil {
			checkErr = r.check()
		}
		if checkErr == nil {
			visit(key, value)
		}
	})
	return next, errors.Join(err, checkErr)
}
