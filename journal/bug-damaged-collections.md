# Damaged collections gave malformed replies, and passed verify

**Found by** two testers (models), as a result of [dropped key locks](bug-large-write-drops-locks.md). A hash's count differed from its fields,
so `HGETALL` announced the wrong length, and the rest of the reply reached another client of the gateway.

**Cause.** `HGETALL`, `HKEYS` and `HVALS` took their length from the stored count. `verify` compared only replicas, which all had the same damage.

**Fix.** These replies count the fields that they hold. Every other reply already did. `verify` checks each collection's count, and each sorted set's two indexes and bounds.
It cannot see a lost write to a string, which leaves a valid value.

**Tests.** `TestDamagedHashGivesWellFormedReplies`, the tests of `CheckCollection`, and `TestVerifyNamesDamagedCollection`.

**Cost.** `verify` reads the keys and the collections a second time.
