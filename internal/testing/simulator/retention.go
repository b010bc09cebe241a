package simulator

import (
	"io"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/outbox"
)

// RunRetentionLosses is RunLosses with a retention that is shorter than most outages, and with the rule by which a node keeps its journals.
func RunRetentionLosses(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.payers.retention, c.payers.keepsJournals = drawMilliseconds(c.random, 2000, 4000), true
	return c.runLosses()
}

// listener names a shard that gets messages from the primary of one epoch of another.
type listener struct {
	shardIndex, senderIndex int
	senderEpoch             gtid.Epoch
}

func (s *server) recordMessage(senderIndex int, senderEpoch gtid.Epoch) {
	s.clusterShard.cluster.lastHeardAt[listener{s.clusterShard.shardIndex, senderIndex, senderEpoch}] = s.now
}

func (s *server) getAgreementTime() (agreedAt time.Duration, isKnown bool) {
	var dispatcher *outbox.Dispatcher
	if s.term != nil {
		dispatcher = s.term.dispatcher
	}
	return dispatcher.GetAgreementTime(s.readChannelsAt(s.storage.applied.Position()), s.now)
}

// checkJournalExpiry takes a range whose start has expired. If the other shard has lost writes, that is right only
// if its lost history has still sent a message when that entry was older than the retention.
func (c *cluster) checkJournalExpiry(expired reconcile.Range) {
	holder, peer := c.shards[expired.GetShard()], c.shards[expired.Source+expired.Destination-expired.GetShard()]
	if !peer.hasForcedFailover() {
		return
	}
	getLast := func(state channel.State) uint64 {
		if expired.IsInbound {
			return state.FindInbound(expired.ID).Applied.Number
		}
		return state.FindOutbound(expired.ID).Sent.Number
	}
	var writtenAt time.Duration
	for _, position := range holder.checker.history {
		if f := holder.clusterShard.frames[position]; f.Frame != nil && getLast(holder.readChannelsAt(position)) > expired.After {
			writtenAt = f.builtAt
			break
		}
	}
	if c.requiresTimedKeys { // The time in a key is that of its shard's clock.
		writtenAt += min(c.minClockOffset, 0)
	}
	for heard, heardAt := range c.lastHeardAt {
		isOfPeer := heard.shardIndex == holder.clusterShard.shardIndex && heard.senderIndex == peer.clusterShard.shardIndex
		if isOfPeer && heard.senderEpoch < peer.checker.firstEpoch && heardAt >= writtenAt+c.payers.retention {
			return
		}
	}
	if peerState := peer.readChannelsAt(peer.checker.getLastCommitted()); expired.IsInbound && peerState.FindOutbound(expired.ID).Sent.Number <= expired.After ||
		!expired.IsInbound && peerState.FindInbound(expired.ID).Applied.Number <= expired.After {
		c.failf("journal", "the lost entry after number=%d of channel=%s has expired, although it was written at time=%s with retention=%s",
			expired.After, expired.ID, writtenAt, c.payers.retention)
	}
}
