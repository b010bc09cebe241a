# Spare nodes replaced the holders of a forced failover's lost writes

**Found** by a tester, which is a model, on release 0.5.0. The old voters stayed stopped, as the runbook demands, and were replaced after `replace_after`. `inspect --shard` then listed none of about a hundred lost payments, and exited with 0.

**Cause.** A replacement took an old voter for any absent node, and the inspection asked only the present members.

**Fix.** No replacement starts or goes on for an old voter. The layout remembers one that an operator removes, and the inspection fails for it unless it has `--skip-removed`.

**Test.** `TestOldVoterIsNotReplacedAutomaticallyAndStaysKnownAfterRemoval`.

**Cost.** The old voters of a region that never returns need `replace-node` or `remove-node`. A lost store forgets a removed one that has since been fenced.
