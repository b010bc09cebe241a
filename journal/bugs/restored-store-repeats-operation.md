# A restored store repeated a canceled operation

**Found** by a tester, which is a model. A replacement that had been canceled ran again from a copy of the store, and removed its node.

**Cause.** A cancellation changed nothing that nodes see, so the copy seemed current.

**Fix.** An operation that ends without success raises its shards' layout revisions, which makes nodes refuse older copies. A step changes nothing
once a recovery has replaced the store identity that it was planned with.

**Test.** `TestRestoredStoreDoesNotRepeatCanceledOperation` fails on 8207e64.

**Cost.** One write for each unfinished shard.

## Forced failovers

A later search for the same mistake found that recoveries had neither check. A forced failover that was waiting when the store was copied ran again from
that copy, whether it had since been canceled or had finished, if the shard had no primary at that time.

A recovery that was planned with a current store now raises the revision too, and fails once the nodes refuse that store. Any recovery fails if nodes have read a record
that it wrote and the store lacks. `TestRestoredStoreDoesNotRepeatForcedFailover` fails without the fix in both cases.

The cancellation of a recovery that began without a current record changes nothing that nodes see. So a controller that has started since
such a recovery was accepted does not resume it, and the operator repeats the command. That rests on the controllers' clocks.

## An external store

Its restore restarts no controller, so a canceled `recover-store --accept-data-loss` ran again. It does interrupt every watch. A controller now forces a failover from an
`external_store` only if its watch of the operations has been connected since a revision before the operation's.

Remembering the canceled operations was rejected: a controller that was cut off during the cancellation has nothing to remember.

`TestRestoredExternalStoreDoesNotResumeCanceledRecovery` fails without the fix. The cost is that the operator must repeat a forced failover during which that store elects a leader or restarts a member.
