package executor

import (
	"errors"
	"testing"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/executor/executortest"
)

const movedReply = "-moved <nil>"

func TestMovedSlotIsRefusedOnceTheForkCommits(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		before := f.newClient().submit("SET {a} 1")
		f.Commit()
		before.expectReplies("OK")
		f.RequestFork(0, 1, "{a}")
		moved := f.newClient().submit("GET {a}")
		f.Confirm()
		moved.expectNoReply()
		pipeline := f.newClient().submit("INCR {b}", "INCR {a}", "INCR {b}")
		f.Commit()
		moved.expectReplies(movedReply)
		pipeline.expectReplies("1", movedReply, "2")
	})
}

func TestRequestRunsAfterItsForkIsDiscarded(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.RequestFork(0, 1, "{a}")
		write := f.newClient().submit("INCR {a}")
		f.Depose()
		f.DiscardFrames(1)
		f.Promote(2)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		f.advanceClock(defaultLimits.resolveTimeout)
		write.expectReplies("1")
	})
}

func TestStagedRequestDoesNotCommitAfterTheFork(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		large := startStaging(f)
		f.RequestFork(0, 1, "{a}")
		f.finishStaging()
		large.expectReplies(movedReply)
		if _, isFound, _ := f.Engine.Get([]byte("{a}large"), nil); isFound {
			t.Error("storage has the staged value")
		}
	})
}

func TestCommittedReadIsNotConfirmedAfterTheFork(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.execute("SET {a} 1")
		c := f.newClient()
		read := c.newGroup()
		if _, err := f.executor.AddCommittedRead(&read.Group, c.prepareCall("GET {a}")); err != nil {
			t.Fatal(err)
		}
		f.RequestFork(0, 1, "{a}")
		c.submitGroup(read)
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		read.expectReplies(movedReply)

		var replies resp.Writer
		err := f.executor.ReadCommitted(c.prepareCall("GET {a}"), &replies, &memorybudget.Reservation{Account: f.budget.NewAccount()})
		if !errors.Is(err, errMoved) || len(replies.Buffer) > 0 {
			t.Errorf("ReadCommitted: replies=%q, error=%v; expected %v", replies.Buffer, err, errMoved)
		}
	})
}
