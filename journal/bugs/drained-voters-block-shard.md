# Switching off drained hosts stopped the shard

**Found** by a tester, which is a model. Two hosts were drained. While an undrained voter was down for 3 s they were switched off, and the shard
stayed down after that voter had returned.

**Cause.** When the working undrained voters could not meet the rule, the primary added every drained voter and dropped the failed one. The drained
voters were then half of the ack set.

**Fix.** The failed member stays if the rule can commit without it. Drained voters return only as far as the undrained members can still commit and
elect by themselves, or else as few as the rule needs.

**Wrong turns.** The first attempt took the failed members from the primary's followers, where a restarted voter replaces its old incarnation. The
second still added every drained voter once `all` had dropped the failed one.

**Test.** `TestDrainedVotersCanBeSwitchedOffWhileTheySubstitute` fails without the fix, for `majority`, `cross_zone` and `all`.

**Cost.** While drained voters substitute under `all`, a write has fewer copies than before.

**The same mistake in a failover.** A second tester let the primary be the voter that fails. The winner added every drained voter that had voted, and dropped the lost primary.
It now adds one, and keeps the lost primary if the undrained members need it for a quorum (`TestDrainedVotersCanBeSwitchedOffAfterFailover`).

**What remains.** If a second undrained voter fails for good, and the substitute is then switched off, two of four members are lost and the shard waits. Dropping the failed member would
only trade that for the case in which it returns and the primary fails. Under `all`, a primary whose only working follower is drained needs that follower. Status shows both as an unfinished drain.

**Ending.** A substitute now brings back the removed undrained voters too, under their last incarnations, if the working members remain a quorum. The shard then has its five members
again, and any three suffice (`TestDrainedSubstituteCanBeSwitchedOffAfterTwoFailures`). A new primary finds those incarnations in the marks.
The price: while both failed voters are down, the loss of the primary blocks the shard, where the other two of four members could elect before. That is three of five voters lost, which no ack set promises to survive.
Switching off a drained voter is routine, so it must be the case that works.
