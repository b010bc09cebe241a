# Review of the tests since 1e4d744f

**Problem.** Many changes arrived at once, and each could pass by relaxing a test. A model that wrote none of them read every change to a test, oracle, checker, mutant,
benchmark and `.ci/run` of 1e4d744f. It also read the new oracles, most new fault tests, and the later edits that removed lines from new tests. It did not read the new unit tests whole, or run the tests with real processes.

## Found by undoing a change

| Change | Experiment | Verdict |
|---|---|---|
| 4517974: the fault `moved_disk` always confirms that the old machine is stopped | With the old fault, at least 37 of 600 seeds miss P4. | **P4 is weaker, and the guarantees omitted it.** It is the price of D12, which closes a loss, so it stays, and is now a listed wait. No random seed had an unconfirmed move any more. `TestUnconfirmedMoveSeeds` has, and 1,500 seeds pass. |
| 718ff04: the check `reply` accepts `ok`, or a decline, while the credit or refund is blocked | Without that exemption, 8 of the first 17 seeds of `TestClusterSeeds` fail. | **It hid a wrong answer.** The guarantees promised that `ok` means credited. It takes a balance near overflow, and no money is lost. **Fixed in b6213aa:** the payment stays `pending`. Two reproductions by the reviewer no longer show it. The exemption remains only for a shard that has lost writes, and a blocked payment needs no final reply. |
| 1bfd6c0: a full channel may hold 10,000 entries in its test, for the exact bound | It holds 4,596. | **Tightened** to 5,000. Memos no longer count towards the bound, so they are bounded only by the number of entries. |
| 4517974: `D3-clone-counts` has a second edit | With only the first, 600 seeds pass. | Kept. A second guard now covers the acknowledgement, and has its own mutant. No scenario about clones notices the removal of the guard on pre-votes alone. |
| 6f09817: `F7-fixed-timeout` has a second edit | Without it the mutant divides by zero and does not compile. | Kept. The edited term is zero in its test. |

## Kept

| Test | Change | Why |
|---|---|---|
| Simulator, P4 | New reason to wait: `by_torn_batch`, later widened to conflicting logs | It applies only under `single_fsync`, which is off by default, and comes from the simulator's own record of interrupted syncs. |
| Simulator, convergence | A voter may stay outside the ack set if its region would have half | Only under `region_majority`, where A7 demands it. |
| Simulator, formats | Seeds start at version 4 or 5, for 2 or 3 | Versions 2 to 4 have the same features. Two thirds still activate version 5 under faults. |
| Simulator, operations | About a sixth of the forced failovers are `failover-region`; `move-region` is a new fault | The same checks apply. Each seed is now another run than before. |
| Redundant mutants | Skip the seeds of clusters | Those are new, so no earlier run is lost. No mutant was deleted or marked redundant. |
| R1 (d0d9677) | A replaced primary's reply is checked against its own write | It followed a failure, but the check was wrong: that reply cannot be told from a delayed one. Another region must hold the write, however young. |
| `reconcile` (2694656) | A seed ends early if a channel diverges after a false `--confirm-stopped` | The simulator itself must have seen replaced voters answer on that channel. At most a fifth of the seeds may end early. |
| `TestGroupLossSeeds` (5571752) | Seed 245 may end with a leg that is refunded and credited | **The product is not fixed, and the test passes only by this exemption.** It covers one seed and one symptom, in whose trace the replaced voters of two shards keep running. It was listed as a known issue, and its expected failure fails once the symptom is gone. |
| `TestRegionLagSeeds` (5b00e85) | Demands 20 writes for each seed only from 300 seeds on | That is the default count, and the other tests' rule for coverage. R1 is checked in every seed. |
| `F8-present-sync` (5b00e85) | Names a new unit test, in place of a scenario | The unit test catches it, and the scenario still runs. No scenario is now required to show the rule's effect on a shard. |
| `.ci/run` (995d633) | The race tests of the gateway run on one thread | The race detector itself crashed with several. Every test still runs under it, and `unit` runs them on many threads. It sees fewer interleavings. The crash was not reproduced for this review. |
| Ledger (4c762f6) | A repair may take a credit back | Only in a shard that has lost writes, and the leg then needs its refund. |
| Cuts by time | Not checked after an election that follows a snapshot, or with clocks a minute apart | Both are stated in the manual, and a restore compares the channels' ends. The first is wider than the manual's: it covers the whole seed, and equal clocks too. Narrowing it was not tried. |
| `TestLogsOfFourNodesLeaveSpaceOnTheirFileSystem` | Waits for the purge, and allows one frame less | The test was wrong: it passed only if it measured before a purge at the same instant. The check of free space is the same. |
| Example service | Rewritten; repeats a request after 202 or 503; no test of an overflowing refund, or of a statement's order | Its own recovery is deleted, and a payment now times out after 2 s. `TestRefundWaitsForItsAccount` has the refund. |
| `TRANSFER` across slots; the warning of a restore; `TestRankSuccessors`; `TestOpenChecksIdentity` | Other expected values | The requirements changed, and each is still exact. |
| Benchmark | A record may be `pending` | Only with payments between shards. The final check still demands `ok` and every balance. No limit changed. |

Seed 500105 of `TestClusterSeeds` fails F4 on 74bdc73. Its trace has a forged seal, which the guarantees already excluded at 1e4d744f. The check and the fault are unchanged, so a new seed can fail the same way.

`TestZoneOutageReplacesNothing` cannot show that a zone's outage does not count, since the spares are off too. `TestReplacementSeeds` and its mutant do.

## Promises that are weaker than at 1e4d744f

- P4 waits for an operator if an election needs a moved disk (D12). This is the only one under the default settings.
- With `single_fsync`, P4 has one more wait, and P1 one more exception (D13).
- With `max_region_lag`, P4 and P5 do not cover the wait for another region.
- Under `region_majority`, the ack set does not shrink to `min_ack_set_size`.

P4 now names a limit of 3 s for an fsync, where the guarantees said that it was missed there. The loss through a clone left the known issues: what remains of it has a [proof](one-process-per-member.md) that no rule removes it.
