# `recover-store` silently reset the durability rule

**Found** by a tester, which is a model. Without a working primary, `cross_region` became `majority`, and 466 payments were acknowledged with the
distant region down.

**Cause.** The rule came from the cluster file.

**Fix.** It comes from the last configuration frame of the source's log. If the survivors cannot meet it, the command needs `--accept-data-loss` and
warns.

**Test.** `TestStoreRecoveryKeepsLoggedRuleAndFormat` fails on 8207e64.

**Cost.** None.
