package executor

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// sessionRetention is the least time for which an unused session is kept. Senders replace theirs after a minute.
const sessionRetention = 5 * time.Minute

// expireSessions frees the sessions that have not been used since its previous round. It
// runs on every node, so that a new primary knows an old sequence too, and needs no wall clock.
func (e *Executor) expireSessions(ctx context.Context) {
	var lastUse gtid.Sequence
	for wakeup.Sleep(ctx, sessionRetention) {
		for call := range command.ListSessionExpiries(lastUse) {
			if lastUse == 0 || !e.IsServing() || e.ExecuteCall(ctx, call) != nil {
				break
			}
		}
		lastUse = e.engine.AppliedSequence()
	}
}
