# A restored cluster silently had the default durability rule

**Found** by a tester, which is a model. It was listed as a lead: `init --restore-of` wrote `rule: majority` for a cluster that had `cross_region`.

**Cause.** The command copied only the accounts.

**Fix.** It also copies `rule`, `min_ack_set_size` and `payment_ids`, and warns if the new voters cannot meet the first two. `recover-store` warns if
the backup's log has another rule than the file, as after `set-rule`.

**Test.** `TestInitForARestoreKeepsTheRule` fails on 8207e64.

**Cost.** None.
