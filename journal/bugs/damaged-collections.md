# Damaged collections gave malformed replies, and passed verify

**Found by** two testers (models), as a result of [dropped key locks](large-write-drops-locks.md). A hash's count differed from its fields,
so `HGETALL` announced the wrong length, and the rest of the reply reached another client of the gateway.

**Cause.** `HGETALL`, `HKEYS` and `HVALS` took their length from the stored count. `verify` compared only replicas, which all had the same damage.

**Fix.** These replies count the fields that they hold. Every other reply already did. `verify` checks each collection's count, and each sorted set's two indexes and bounds.
It cannot see a lost write to a string, which leaves a valid value, or a collection that was deleted because its stale count reached 0.
On a cluster that the tester's script had damaged under 8207e64, it named the four miscounted hashes, and `HGETALL` gave all their fields.

**Tests.** `TestDamagedHashGivesWellFormedReplies`, the tests of `CheckCollection`, and `TestVerifyNamesDamagedCollection`.

**Cost.** `verify` reads the keys and the collections a second time.
