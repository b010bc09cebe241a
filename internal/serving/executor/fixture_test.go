package executor

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor/executortest"
)

// fixture runs an Executor on a synctest clock, so that a test can assert that a
// reply has not been released.
type fixture struct {
	*executortest.Node
	t        *testing.T
	executor *Executor
	budget   *memorybudget.Budget
	// stop ends Run and returns its result.
	stop func() error
}

// runOnPrimary runs test against the primary of epoch 1, whose log ends at sequence 1.
func runOnPrimary(t *testing.T, test func(f *fixture)) {
	runWithLimits(t, getUnpacedLimits(), test)
}

// runWithPacing is runOnPrimary, except that a batch stays open while another is
// in flight and the clock stands still.
func runWithPacing(t *testing.T, test func(f *fixture)) { runWithLimits(t, defaultLimits, test) }

func getUnpacedLimits() limits {
	unpaced := defaultLimits
	unpaced.batchInterval = 0
	return unpaced
}

func runWithLimits(t *testing.T, limits limits, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Node: new(executortest.Node), t: t, budget: memorybudget.NewBudget(1 << 30)}
		f.executor = New(Options{Engine: &f.Engine, Replicator: f.Node})
		f.executor.limits, f.Observer = limits, f.executor
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 1)
		go func() { results <- f.executor.Run(ctx) }()
		f.stop = sync.OnceValue(func() error { cancel(); return <-results })
		defer f.stop() //nolint:errcheck // The tests in which Run can fail check it.
		f.Promote(1)
		f.Apply()
		synctest.Wait()
		test(f)
	})
}

// advanceClock passes duration and the executor's next check of its timeouts.
func (f *fixture) advanceClock(duration time.Duration) {
	synctest.Wait()
	time.Sleep(duration + timeoutCheckInterval)
}

// execute runs requests to completion and applies their writes.
func (f *fixture) execute(requests ...string) []string {
	group := f.newClient().submit(requests...)
	f.Commit()
	f.Confirm()
	f.Apply()
	return group.getReplies()
}

type client struct {
	*fixture
	stream  Stream
	session command.Session
}

func (f *fixture) newClient() *client {
	c := &client{fixture: f}
	c.stream.KnowsPeer = func(nodeID string) bool { return nodeID != executortest.NodeID }
	return c
}

type testGroup struct {
	Group
	t               *testing.T
	completionCount atomic.Int32
}

func (c *client) newGroup() *testGroup {
	group := &testGroup{t: c.t}
	group.Stream, group.Memory.Account = &c.stream, c.budget.NewAccount()
	group.OnComplete = func() {
		if len(group.Failures) > 0 && group.Failures[0].Reason == ReasonOtherPrimary {
			c.stream.RefuseBurst()
			c.stream.EndSuspension()
		}
		group.completionCount.Add(1)
	}
	return group
}

// prepareCall returns nil for a request that the session answers itself.
func (c *client) prepareCall(request string) *command.Call {
	call := new(command.Call)
	for word := range strings.FieldsSeq(request) {
		call.AppendArgument([]byte(word))
	}
	if !c.session.Prepare(call, new(resp.Writer)) {
		return nil
	}
	return call
}

// prefetch builds a group without submitting it.
func (c *client) prefetch(requests ...string) *testGroup {
	group := c.newGroup()
	for _, request := range requests {
		if call := c.prepareCall(request); call != nil {
			if _, err := c.executor.Add(&group.Group, call); err != nil {
				c.t.Fatalf("Add(%q): %v", request, err)
			}
		}
	}
	if !c.executor.TryPrefetch(&group.Group) {
		c.executor.WaitAndPrefetch(&group.Group)
	}
	return group
}

func (c *client) submitGroup(group *testGroup) *testGroup {
	synctest.Wait()
	c.stream.BeginBurst()
	c.executor.Submit(&group.Group)
	synctest.Wait()
	return group
}

func (c *client) submit(requests ...string) *testGroup { return c.submitGroup(c.prefetch(requests...)) }

// getReplies returns nil unless the group is complete. A failure reads "-uncertain", or "-" and its reason and error.
func (g *testGroup) getReplies() (replies []string) {
	synctest.Wait()
	switch count := g.completionCount.Load(); {
	case count == 0:
		return nil
	case count > 1:
		g.t.Fatalf("completion_count=%d, expected at most 1", count)
	}
	encoded := slices.Clone(g.Replies.Buffer)
	for _, failure := range slices.Backward(g.Failures) {
		line := fmt.Sprintf("-%s %v\r\n", failure.Reason, failure.Err)
		if failure.Outcome == Uncertain {
			line = "-uncertain\r\n"
		}
		encoded = slices.Insert(encoded, failure.ReplyOffset, []byte(line)...)
	}
	for input := bufio.NewReader(bytes.NewReader(encoded)); ; {
		reply, err := executortest.ReadReply(input)
		if err != nil {
			return replies
		}
		replies = append(replies, reply)
	}
}

func (g *testGroup) expectReplies(expected ...string) {
	g.t.Helper()
	executortest.CheckReplies(g.t, g.getReplies(), expected...)
}

func (g *testGroup) expectNoReply() {
	g.t.Helper()
	g.expectReplies()
}
