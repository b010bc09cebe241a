package checker

import "example.com/cascade/internal/model/gtid"

// checkTokenShards checks that each reply's token names the shard whose feed has the transaction. Only one shard
// writes in an epoch, so the tokens of an epoch that no consumer has seen must at least agree.
func (c *checker) checkTokenShards() {
	shardByEpoch := map[gtid.Epoch]int{}
	checkToken := func(token gtid.Token, origin string) {
		if shard, isKnown := shardByEpoch[token.Epoch]; !isKnown {
			shardByEpoch[token.Epoch] = token.Shard
		} else if shard != token.Shard {
			c.addViolation(PromiseFeed, "%s has token=%s, but shard=%d has written that epoch", origin, token, shard)
		}
	}
	for _, run := range c.record.Feeds {
		for _, change := range run.Changes {
			checkToken(gtid.Token{Shard: c.record.Shard + run.ShardOffset, GTID: change.GTID}, "a feed")
		}
	}
	for _, operation := range c.operations {
		if operation.IsAcknowledgement() || operation.Outcome == OutcomeDuplicate {
			checkToken(gtid.Token{Shard: c.record.Shard + operation.ShardOffset, GTID: operation.GTID}, "a reply")
		}
	}
	if c.record.CrossShard == nil {
		return
	}
	for _, payment := range c.record.CrossShard.Payments {
		for _, attempt := range payment.Attempts {
			// Epochs of unrelated shards may be equal, but a fork's is random.
			if token, err := gtid.ParseToken(attempt.Token); err == nil && token.Epoch.IsForked() {
				checkToken(token, "the reply to a payment between shards")
			}
		}
	}
}
