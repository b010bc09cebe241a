# A region's name decided which failover continued

**Found** by a tester, which is a model, on release 0.5.0. A shard failed over to `west`, and after the loss of `west` to `east`. When `west` returned, the live voters in `east` fenced themselves, and their payments were missing.

**Cause.** The start time of a recovery was all that followed the first `-` of its store identity, compared as text. A standby group's identity has its region there, so `@west@` beat `@east@`, and both beat every home identity.

**Fix.** `shard.GetStoreStartTime` parses the time as a number.

**Test.** `TestHistoriesAreOrderedByDescentAndThenByStart`, and the mutant `G1-region-name`.

**Cost.** The two releases can order one conflict differently, so an operator must end it before the upgrade.
