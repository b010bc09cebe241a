# After a forced failover, writes waited for a lagging survivor's snapshot

- **Found by:** a tester (a model), on real processes.
- **Symptom:** Three current survivors in two zones ran, and a fourth was fetching a snapshot. `force-failover` exited 0, and nothing committed for 108 s, until that snapshot ended.
- **Cause:** The source alone wins the first election, and needs one more vote only to meet the rule. It took the first, which was the lagging node's.
  That ack set then stayed a previous set of electors, so no later epoch could commit without the lagging node either.
- **Fix:** A winner that would add a voter that is far behind first waits up to 2 s for the other planned voters. That applies to every election.
- **Test:** `TestForcedFailoverAwaitsNoSnapshotBesideCurrentSurvivors`, which fails without the fix. The tester's script holds, also with an empty disk.
- **Failed attempt:** The first version trusted the vote's penalty and its distance of 1,000 transactions. A fenced node has forgotten that it needs a snapshot, so the winner now also compares the vote with the base of its own log.
- **Rejected:** Never adding such a voter. It may be the only one that can meet the rule, and may need a leader to learn that it must fetch a snapshot.
- **Cost:** If a lagging voter is needed, and another planned voter besides the lost primary is silent, the election takes 2 s longer.

A current voter that answers later than that still leaves the shard waiting for the snapshot. That remained open until the change under "Ending".

## The same in an ordinary failover

- **Found by:** the same tester, also on 8207e64.
- **Symptom:** Under `cross_zone`, two voters committed while a drained third fetched a snapshot. After a pause of the primary for 2 s, nothing committed until that snapshot ended.
- **Cause:** The winner added the third voter, as it must in case the primary never returns, and also removed the primary. The added voter was then the only elector.
- **Fix:** The lost primary stays if the electors would otherwise have no quorum without a lagging voter. The winner adds no voter that is fetching a snapshot if the members
  that have voted can add it later, and otherwise only one if that leaves such a quorum. The first version always added one, which failed beside a member that was fetching a snapshot too.
- **Test:** `TestReturnedPrimaryAwaitsNoSnapshot`, which fails without each part. In the tester's script writes resume 0.1 to 0.3 s after the primary's return.
- **Cost:** Under `all`, a lost primary that never returns must then be removed before the first commit, once the snapshot has ended.

## Ending

A winner now adds no lagging voter at all, and the wait of 2 s is gone. The objection above, that such a voter may need a leader, is met by starting the epoch with an ack set that
cannot commit yet. [The policy's entry](../ack-set-policy.md#one-choice-for-every-caller) has the options. `TestElectionAwaitsNoSnapshotAfterLateVotes` passes with votes that are 3 and 10 s late.
