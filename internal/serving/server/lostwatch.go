package server

import (
	"example.com/cascade/internal/model/errorcode"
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
	if exec.MayHaveWatchOnPrimary() || c.isAccountWatching(exec) {
		c.pipeline.forwardQueue.hasUnforwardable.Store(true)
	}
	if !exec.UsesWatch() && history.HasSilentWatches(account, exec.Keys(), c.openedAt) {
		c.pipeline.detach()
		watches, _ := history.WaitForSilentWatches(account, exec.Keys(), c.openedAt)
		for _, watch := range watches {
			exec.AddForeignWatch(watch.(command.WatchedKeys))
		}
	}
	return history.MayLackWatch(account, exec)
}

// isAccountWatching reports whether the account of exec has sent a pooled WATCH to this node, or to an earlier primary.
func (c *connection) isAccountWatching(exec *command.Call) bool {
	replays := &c.server.replays
	if _, isPooling := replays.poolingAccounts.Load(c.session.user); isPooling {
		return true
	}
	// Once storage has applied a frame of an epoch, only that epoch's primary can add the marker.
	epoch := c.server.options.Engine.Applied().Position().Epoch
	if checkedEpoch, _ := replays.unmarkedEpochs.Load(c.session.user); checkedEpoch == epoch {
		return false
	}
	c.pipeline.detach()
	isMarked, err := exec.HasWatchMarker(c.server.options.Engine)
	if isMarked {
		replays.poolingAccounts.Store(c.session.user, nil)
	} else if err == nil {
		replays.unmarkedEpochs.Store(c.session.user, epoch)
	}
	return isMarked || err != nil
}

// checkWatchedTransaction precedes the admission of exec, whose connection has a watch.
func (c *connection) checkWatchedTransaction(account replayguard.Digest, exec *command.Call) {
	history := c.getHistory()
	if history.MayContinueLostWatch(account, exec) {
		exec.InvalidateTransaction()
	}
	history.RetainWatchedKeys()
}

// recordWatch reports whether there is room for the record of call, and otherwise replies.
func (c *connection) recordWatch(account replayguard.Digest, call *command.Call) bool {
	history := c.getHistory()
	if history.MayHaveLostWatch(account, call.Keys()) {
		c.session.AddLostWatch() // This WATCH may add to one of the client's previous connection.
	}
	if c.session.PoolsWatch {
		c.server.replays.poolingAccounts.LoadOrStore(c.session.user, nil)
	} else if !c.hasRecordedWatch {
		history.SetWatch(account)
	}
	c.hasRecordedWatch = true
	var added any
	if keys := call.GetWatchedKeys(); len(keys) > 0 {
		added = keys
	}
	isRecorded := history.AddWatchedKeys(account, call, added)
	if !isRecorded {
		call.RecordRefusal()
		c.router.refuse("memory", errorcode.OutOfMemory, "The request was not executed: the node has no room to record the WATCH")
	}
	return isRecorded
}

// releaseRecordedWatch follows each request.
func (c *connection) releaseRecordedWatch() {
	if c.hasRecordedWatch && (!c.session.IsWatching() || c.session.isQuitting) {
		c.hasRecordedWatch = false
		c.history.Load().SetWatch(0)
	}
}
