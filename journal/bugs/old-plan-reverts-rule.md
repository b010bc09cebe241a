# A voter with an old plan reverted the durability rule

A tester, which is a model, showed this on real processes. A voter missed `set-rule majority`, was elected during an outage of the store,
committed `cross_zone` again, and acknowledged payments with two copies.

- **Cause:** A leader took the rule from its cached plan, and nothing ordered that plan against the log.
- **Fix:** A configuration frame records the store and revision of its rule, and a leader with an older plan keeps the logged rule (A2).
  Earlier releases ignore the field, so it needs no format version. A leader of such a release still has the bug.
- **Test:** `TestVoterWithOldPlanKeepsCommittedRule`, which fails under mutant `A2-old-plan`.
- **Cost:** About 70 bytes in each configuration frame, and one more change of configuration after an upgrade or a store recovery.

An old plan can still make a leader choose other members. That never weakens the rule, and ends when it reads the store.
