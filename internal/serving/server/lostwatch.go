package server

import (
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/replayguard"
)

// classifyClient precedes each request.
func (c *connection) classifyClient(arguments [][]byte) {
	c.session.DetectLibrary(arguments)
	if history := c.history.Load(); c.session.PoolsWatch && history != nil && history.ClassifyCaller(arguments[0]) {
		c.session.ResetDetachedWatchCheck()
	}
}

// mayLackWatch reports whether exec, whose commands have digest, may rely on the watch of a connection to this node that has ended.
// It leaves the watches of open connections and of former primaries to the executor.
func (c *connection) mayLackWatch(account, digest replayguard.Digest, exec *command.Call) bool {
	history := c.getHistory()
	if c.session.PoolsWatch && history.RecordPooledTransaction(digest) {
		if exec.MarkSentWithoutWatch(); !exec.MayHaveDetachedWatch() {
			return false
		}
	}
	if _, isPooling := c.server.replays.poolingAccounts.Load(c.session.user); isPooling || exec.MayHaveWatchOnPrimary() {
		c.pipeline.forwardQueue.hasUnforwardable.Store(true)
	}
	if !exec.UsesWatch() && history.HasSilentWatches(account, exec.Keys(), c.openedAt) {
		c.pipeline.detach()
		for _, watch := range history.WaitForSilentWatches(account, exec.Keys(), c.openedAt) {
			exec.AddForeignWatch(watch.(command.WatchedKeys))
		}
	}
	return history.MayLackWatch(account, exec.Keys(), exec.HasPayment() && exec.IsIdempotent())
}

func (c *connection) recordWatch(account replayguard.Digest, call *command.Call) {
	history := c.getHistory()
	if history.MayHaveLostWatch(account, call.Keys()) {
		c.session.InvalidateWatches() // This WATCH may add to one of the client's previous connection.
	}
	if c.session.PoolsWatch {
		c.server.replays.poolingAccounts.LoadOrStore(c.session.user, nil)
	} else if !c.hasRecordedWatch {
		history.SetWatch(account)
	}
	c.hasRecordedWatch = true
	history.AddWatchedKeys(account, call.Keys(), call.GetWatchedKeys())
}

// releaseRecordedWatch follows each request.
func (c *connection) releaseRecordedWatch() {
	if c.hasRecordedWatch && (!c.session.IsWatching() || c.session.isQuitting) {
		c.hasRecordedWatch = false
		c.history.Load().SetWatch(0)
	}
}
