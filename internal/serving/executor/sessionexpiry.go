package executor

import (
	"context"
	"time"

	"example.com/cascade/internal/base/memorybudget"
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
			if lastUse == 0 || !e.IsServing() || !e.executeOwnCall(call) {
				break
			}
		}
		lastUse = e.engine.AppliedSequence()
	}
}

// executeOwnCall runs a call that no client has sent, and reports whether it has succeeded.
func (e *Executor) executeOwnCall(call *command.Call) bool {
	const budgetSize = 1 << 20
	completed := wakeup.New()
	group := &Group{Stream: &Stream{KnowsPeer: func(string) bool { return false }}, OnComplete: completed.Notify}
	group.Memory.Account = memorybudget.NewBudget(budgetSize).NewAccount()
	if _, err := e.Add(group, call); err != nil {
		return false
	}
	e.Submit(group)
	<-completed
	return len(group.Failures) == 0 && group.Replies.Buffer[0] != '-'
}
