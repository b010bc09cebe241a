package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

// ownBudget sets no limit, because the node bounds the calls that it makes itself.
var ownBudget = memorybudget.NewBudget(math.MaxInt / 4)

// NewOwnStream returns a stream for SubmitCall. Its calls execute in order, and none waits for a primary on another node.
func NewOwnStream() *Stream { return &Stream{KnowsPeer: func(string) bool { return true }} }

// SubmitCall queues a call that no client has sent. onComplete gets nil once it has committed. It may be
// called before SubmitCall returns, and must not block. SubmitCall waits only if many keys are being read from the disk,
// or for a read, which it runs at once on committed state.
func (e *Executor) SubmitCall(stream *Stream, call *command.Call, onComplete func(error)) {
	if !call.IsWrite() {
		onComplete(e.engine.View(func(view storage.Reader) error {
			return command.ExecuteRead(call, e.settings.Shard, view, new(resp.Writer))
		}))
		return
	}
	own, isReused := unusedOwnGroups.Get().(*ownGroup)
	if !isReused {
		own = new(ownGroup)
		own.Memory.Account, own.OnComplete = ownBudget.NewAccount(), own.complete
	}
	own.Stream, own.shard, own.onComplete = stream, e.settings.Shard, onComplete
	group := &own.Group
	var err error
	if own.spare, err = e.Add(group, call); err != nil {
		onComplete(err)
		return
	}
	if !e.TryPrefetch(group) {
		e.WaitAndPrefetch(group)
	}
	stream.BeginBurst()
	e.Submit(group)
}

// ownGroup is the group of one call of SubmitCall. Many channels make more such groups than clients do, so they are reused.
type ownGroup struct {
	Group
	shard int
	// spare takes the place of the call, which its owner keeps.
	spare      *command.Call
	onComplete func(error)
}

var unusedOwnGroups sync.Pool

func (group *ownGroup) complete() {
	onComplete := group.onComplete
	group.Memory.Resize(0)
	switch reply := group.Replies.Buffer; {
	case len(group.Failures) > 0:
		failure := group.Failures[0]
		if failure.Reason == ReasonOtherPrimary {
			group.Stream.EndSuspension()
		}
		onComplete(cmp.Or(failure.Err, fmt.Errorf("shard=%d has not committed it: reason=%s", group.shard, cmp.Or(failure.Reason, "uncertain"))))
	case len(reply) > 0 && reply[0] == '-':
		onComplete(errors.New(string(reply[1:])))
	default:
		group.requests[0].call, group.Stream, group.onComplete = group.spare, nil, nil
		group.Reset()
		unusedOwnGroups.Put(group)
		onComplete(nil)
	}
}

// ExecuteCall is SubmitCall that waits for the result. After an error the call may still commit.
func (e *Executor) ExecuteCall(ctx context.Context, call *command.Call) error {
	results := make(chan error, 1)
	e.SubmitCall(NewOwnStream(), call, func(err error) { results <- err })
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
