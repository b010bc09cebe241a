# Review of the simulator since 379ef473

**Problem.** Splits and accounts brought new exemptions into the oracles, and each could hide a fault. The reviewer, a model that wrote none of them,
read every change to `internal/testing` and `.ci` up to 13ae8aef. No second reviewer has read its replacements.

## Replaced

| Change | Verdict | Reason |
|---|---|---|
| `gap_before_fork` skips all payment checks if a split's sides differ before the fork | **It hid a missing warning.** A gap now needs one. | The guarantees promise a warning. 1b38885c removed replaced logs from it, and in account seed 257 a second forced failover continued such a log. That seed lost no money. The planner now warns. |
| `waitForFork` lets the operator cancel a refused split | **It took the product's word.** A refusal now needs a recovery or a blocked payment. | A product that refused every fork passed 10 of 10 payment seeds. It now fails the first six. |
| CI runs the new seed tests with 100 or 30 seeds | **Their coverage and the bound on early ends could not fail.** All six now run 100 seeds, and are checked. | Both checks started at 300 seeds. |
| `listSharedEnds` skips the other side's older logs | Narrowed: the chosen log counts. | It skipped more than the planner does. Counting every log within the kept history was a wrong guess: in imposed-fork seed 158 the planner omits one by design, and warns. |
| `checkDurability` skips a child before its first commit | Narrowed to that, and later replaced: the source's voters must hold the inherited history. | It skipped any shard with an empty ack set. |
| The counters skip a token of a lost frame | Valid, but narrowed to a configuration frame after the write. | P3 allows a read with that token to be refused. |
| `TestSplitSeedReplaysExactly` runs one seed | Undone. | The cause, a pointer in the trace, was fixed. All four seeds replay. |
| Redundant mutants run `TestImposedForkSeeds` | **Weaker:** they skipped it, like all cluster seeds. They now run 10 seeds of each cluster test. | 200 seeds of that one test cost too much. Without any, nothing tested their arguments under splits. |

## Kept

| Change | Reason |
|---|---|
| `checkProgress` accepts shared frames after a recovery | Only frames that the source committed before the fork, which extend the history, before the recovery's first commit. |
| The early end `source_with_two_histories` | It needs a lossy forced failover, and comes from the oracle's own histories. It ended 3 of 600 seeds. It needs no warning, and also ends a seed whose split is about to be canceled. |
| The ledger, cuts and tokens follow splits, and accept a cleanup's deletions | Ownership comes from the oracle's fork. An owner's deletion still fails. A payment's token may name any shard that has its frame. |
| Account seeds accept a credit beside a refund before the repair (16efc5ff) | Only a credit from before a lossy recovery, which X9 reverses. The check after the repair has no exemption. Seed 656, its cause, no longer reaches it. |
| The oracles read accounts and their declines (ba22934a) | The new declines have the same check as the old. |
| Payment seeds skip the bound on a split's pause | Their bursts delay the child. `TestSplitSeeds` checked 14 pauses in 100 seeds. |
| Routes lag; the simulated cleanup scans in ranges; a canceled replacement hands over; `preferHostOf` names a planned successor | They follow the product, and relax no check. |
| Unordered frame times, blocked credits, seed 245, false confirmations | All are stricter than before. |
| Eleven mutants have moved, `reconcile-no-debit` among them | Each breaks the same rule, and was run and caught. None was deleted or marked redundant. |
| `F8-any-successor` has a second edit | A new comparison implies the old one, so the mutant must remove both. It is caught. |

## Still weak

- A seed with a gap checks no payment, even an unrelated one: 5 of the 300 seeds of the three tests with payments and splits. Any earlier warning on either side satisfies the new check.
- The simulator does not obey the refusal of `CheckSharedFrames`. Only a unit test covers it.
- The simulated cleanup does not wait for the child's election, so no seed checks that the product's does.

## Restored later

| Check | Was | Is |
|---|---|---|
| `statement` under a retention | Any line could be missing. | Only one from before the time up to which the simulator has asked an owner of the account to expire. An expiry that is 500 ms early fails 2 of the first 31 seeds. Asking only the shard that wrote the line was a wrong guess: a child expires inherited lines, as in seed 61. |
| `hold-timeout` | No limit for 1 s after any primary had reported its clock as unsynchronized. | Only on that shard, and only if the simulator has not yet given that process a majority's readings. |

The model that restored these also wrote the new checks. No other has read them.
