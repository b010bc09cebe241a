# A store recovery dropped `hold-format`

**Found** by a tester, which is a model. The store was lost during a held upgrade. Ten seconds after its recovery the new format version was active,
and a rollback failed.

**Cause.** The hold existed only in the store.

**Fix.** The recovery of a shard below the latest version sets the hold, and says so.

**Test.** `TestStoreRecoveryKeepsLoggedRuleAndFormat` fails on 8207e64.

**Cost.** An upgrade without a hold then needs `release-format`.
