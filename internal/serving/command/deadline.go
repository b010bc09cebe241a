package command

import (
	"time"

	"example.com/cascade/internal/model/resp"
)

// A fence orders the writes of one sender, and a deadline those of different senders.
// CASCADE.DEADLINE replies with this process's monotonic clock, and sets the reading after which
// the connection's later writes are refused. A sender reports an unknown outcome only after that
// time, when the write either precedes every later write in the log or never executes.

var clockOrigin = time.Now()

// readClock returns microseconds since clockOrigin.
func readClock() int64 { return time.Since(clockOrigin).Microseconds() }

func parseDeadline(call *Call) error {
	deadline, ok := resp.ParseInteger(call.operands[0])
	if !ok {
		return newReplyError("ERR deadline_us '%s' is not an integer", truncateForError(call.operands[0]))
	}
	call.fence.deadline = deadline
	return nil
}

func runDeadline(e *execution, _ *Call) error {
	e.reply.WriteInteger(readClock())
	return nil
}

// HasDeadline reports whether CASCADE.DEADLINE applies to the call. Only this node's clock can judge it.
func (c *Call) HasDeadline() bool {
	return c.fence.deadline != 0 && c.IsWrite() && c.spec != fenceSpec && c.spec != sessionSpec
}

// IsPastDeadline reports whether the call is a write that its connection's CASCADE.DEADLINE refuses.
func (c *Call) IsPastDeadline() bool { return c.IsDeadlineWithin(0) }

// IsDeadlineWithin reports whether IsPastDeadline will be true after delay.
func (c *Call) IsDeadlineWithin(delay time.Duration) bool {
	return c.HasDeadline() && readClock()+delay.Microseconds() >= c.fence.deadline
}
