# `never_primary` was forgotten after a forced failover

**Found** by a tester, which is a model. A voter that became a reader and then a voter again could be the primary.

**Cause.** A change of role overwrote the only flag.

**Fix.** The layout keeps the setting while the node has another role.

**Test.** `TestNeverPrimarySurvivesRoleChanges` fails on 8207e64.

**Cost.** None.
