package server

import (
	"context"
	"time"

	"example.com/cascade/internal/serving/command"
)

// waitForBalanceTime holds a BALANCE AT whose time this node is about to apply, as READAFTER waits for its token.
func (r *router) waitForBalanceTime(call *command.Call, receivedAt time.Time) {
	if timeMs, isBalanceAt := call.GetBalanceTime(); isBalanceAt && r.server.executor.MayCloseSoon(timeMs, tokenTimeout/2) {
		r.pipeline.detach()
		ctx, cancel := context.WithDeadline(r.ctx, receivedAt.Add(tokenTimeout))
		defer cancel()
		r.server.executor.WaitUntilClosed(ctx, timeMs)
	}
}
