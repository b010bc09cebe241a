package checker

import (
	"cmp"
	"fmt"

	"example.com/cascade/internal/model/gtid"
)

// checkFeeds compares every run of the change feed with the committed history.
func (c *checker) checkFeeds() {
	// committed holds every write that is known to be in the history.
	committed := map[gtid.GTID]FeedChange{}
	for _, operation := range c.operations {
		if operation.IsAcknowledgement() {
			committed[operation.GTID] = FeedChange{Payment: Payment{GTID: operation.GTID}}
		}
	}
	for _, increment := range c.increments {
		committed[increment.GTID] = FeedChange{Payment: Payment{GTID: increment.GTID}}
	}
	for index, payment := range c.record.Payments {
		if payment.isCommitted() {
			committed[payment.GTID] = FeedChange{payment, index}
		}
	}
	for _, run := range c.record.Feeds {
		c.checkFeedRun(run, committed)
		c.FeedChangeCount += len(run.Changes)
	}
}

func (c *checker) checkFeedRun(run FeedRun, committed map[gtid.GTID]FeedChange) {
	name := fmt.Sprintf("the feed from node=%s after gtid=%s", cmp.Or(run.Node, "any"), run.After)
	if run.Error != "" {
		c.addViolation(PromiseFeed, "%s ended at gtid=%s: %s", name, run.Last, run.Error)
	}
	previous, isReceived := run.After, make(map[gtid.GTID]bool, len(run.Changes))
	for _, change := range run.Changes {
		if change.GTID.Sequence <= previous.Sequence || change.GTID.Epoch < previous.Epoch {
			c.addViolation(PromiseFeed, "%s has gtid=%s after gtid=%s", name, change.GTID, previous)
		}
		if expected, isKnown := committed[change.GTID]; change != expected && (isKnown || change.Outcome != "") {
			c.addViolation(PromiseFeed, "%s has %+v, but the history has %+v", name, change, expected)
		}
		previous, isReceived[change.GTID] = change.GTID, true
	}
	for id := range committed {
		// A source's feed continues after a split, with the sequences that its child uses too.
		isOfChild := c.record.FollowsSplits && id.Epoch.IsForked() && id.Epoch.Generation() > run.Last.Epoch.Generation()
		if run.After.Sequence < id.Sequence && id.Sequence <= run.Last.Sequence && !isOfChild && !isReceived[id] {
			c.addViolation(PromiseFeed, "%s lacks the committed gtid=%s", name, id)
		}
	}
}
