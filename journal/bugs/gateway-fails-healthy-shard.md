# The gateway failed requests to healthy shards

Found by a tester (a model). A payment behind another shard's slow pipeline got `UNAVAILABLE`, and during one shard's outage half of the new connections failed.

**Cause.** A connection submitted its requests in one order for all shards, and refused its backlog for all of them. `INFO` and `COMMAND` went to one random shard.

**Fix.** Each shard has its own queue and refusal. A handshake's commands move to the next shard after 400 ms.

**Test.** `TestSlowShardDelaysNoRequestOfAnother`, `TestRefusalOfBacklogSparesOtherShards` and `TestHandshakeNeedsNoParticularShard`, seen to fail without the fix. The tester's case now holds on real processes.
