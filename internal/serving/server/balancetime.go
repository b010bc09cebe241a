package server

import (
	"context"
	"time"

	"example.com/cascade/internal/serving/command"
)

// maxBalanceTimeLead allows for a client's clock. A longer wait for the future would delay the other users of a shared connection.
const maxBalanceTimeLead = 25 * time.Millisecond

// waitForBalanceTime holds a BALANCE AT whose time this node is about to apply, as READAFTER waits for its token.
func (r *router) waitForBalanceTime(call *command.Call, receivedAt time.Time) {
	if timeMs, isBalanceAt := call.GetBalanceTime(); isBalanceAt && r.server.executor.MayCloseSoon(timeMs, maxBalanceTimeLead) {
		r.pipeline.detach()
		ctx, cancel := context.WithDeadline(r.ctx, receivedAt.Add(tokenTimeout))
		defer cancel()
		r.server.executor.WaitUntilClosed(ctx, timeMs)
	}
}
