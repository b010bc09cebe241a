# Review of the simulator's changes

A model that wrote none of these changes reviewed those since 7024824 to the simulator's oracle, fault model, scenarios and mutants.
A weaker check was undone, unless the requirement had changed and the replacement is as strict on what clients see.
[Other tests](test-review.md) have their own review.

## Oracle and fault model

| Commit | Change | Verdict |
|---|---|---|
| 4129066 | `checkFaultTolerance` was skipped while a former voter led | **Undone.** That node must hand over on request, and the check then runs (`TestToleranceAfterFormerVoterLeads`). |
| 69e022a | Marks got 8 s for 4 s in every run, because a packet can be 4 s late | **Undone.** Once such packets have arrived, the marks of a new frame get 4 s. |
| 69e022a | `checkFaultTolerance` first waits for convergence again; a rebuilt plan is repaired | Kept. The check assumes a converged shard with the first plan's voters, and the wait fails on its own limit. |
| 69e022a | Elections are judged by the last written origin, not by a restored one | Kept. The voters keep their origin through a restore, so the restored record described no real quorum. |
| 69e022a | A former voter's inherited incarnations count as holders | Kept. The checker reads its log itself, and vets the disk like a voter's. |
| ef4a67d | Damage that a log comparison finds ends the voter's incarnation | Kept. It needs an injected fault and a corrupt log as well as the node's report, and a damaged log has no vote by contract. |
| several | Store recovery is previewed before the fence | Kept. The controller does the same. |
| several | Marks and fault tolerance are checked in a quarter of the seeds without a damaged log | Kept. Both checks are new, and undiscovered damage is a further failure. |
| several | Every undrained voter must be a member. A rebuild or an unknown fork point excuses no lost incarnation. A restored store excuses an outage only while a voter has no origin. The simulator keeps its own marks. A tenth of the runs may end blocked, for a seventh. A scenario that ends early fails. | Stricter. |
| 778fbe6 | The store's publication is no longer checked, and no seed runs format version 1 | Kept. That election is gone, and `checkElected` now judges every epoch. |
| 778fbe6 | Seeds roll no disk back before the shard has an origin | Kept. Only a stopped shard of version 1 has writes by then, and scenarios roll its disks back. |
| 57737e8, 4baced5 | A slow link also delays control messages; `slow_reads`; GTID sets are summarized after 1, 2 or 4 epochs | Wider. |

## Scenarios and mutants

| Test | Change | Verdict |
|---|---|---|
| `TestShortStallsCauseNoFailover` | Deleted with the store election | **Undone** as `TestShortStallsCauseNoElection`, for five of its eight kinds of stall. A primary that stalls alone, or that hears no follower for 200 ms, is now meant to be replaced. |
| `TestOneBadLinkCausesNoFailover` | Allowed a switchover under every rule | **Undone**, except under rule `all`, where each commit needs that link. |
| `TestSustainedJitterChangesPrimaryRarely` | Replaced by `TestFalseAlarmsDelayNoFailover` | Kept. It required the raised timeout. Each stall must now end for clients within 40 ms. |
| `TestReparentsLeaveFourMembers`, `TestVoterMovesOnlyAfterLeavingAckSet`, `TestMoveUnderDeeperParentCompletes` | A moved voter stays a member; the last one moves a reader | Kept. The requirement changed, and seeds now demand all five members. |
| `TestRestartedShardWaitsForMarkStore` | Most of a distant region now suffices | Kept. The requirement changed, and the shard still waits with a minority of it. |
| `TestOlderSnapshotCostsIncarnation` | Installs the snapshot directly | Kept. The normal path now refuses it, which has its own scenario. |
| `TestSlowPrimaryRemovesNoVoter`, `TestWriteGapWithoutStore` | Failover is paused in half of the timings; 50 ms for 80 | Stricter. |
| Nominations, fences, swaps, watermarks and migration of a running shard | Scenarios and mutants deleted, four scenarios ported | Kept. Their code is gone. Reads, promises and revocation keep their mutants under E3, E6 and E7. |
| `D2-earlier-acknowledgement` | Listed as redundant | Kept. Every start takes a new incarnation, so no progress outlives a shorter log. |
| `D2-empty-disk`, `D2-watermark` | Caught by a scenario, not by seeds | Kept. Those checks matter only for a stopped shard of version 1. |
| `A1-slow-primary` | Caught by a unit test | Kept, with that test named. The scenario still runs. |
| `D3-new-incarnation-counts` | Edits another function (75ae27f) | Kept. Quorums use that one. |

## What the simulator leaves out

- A real voter syncs on the goroutine that reads its stream, so a stalled disk also stops its confirmations. A simulated voter goes on confirming.
- Heartbeats that outlast a stalled replica by 100 ms, and `HasUnreadMessage`, are not modelled.
- Its stores start at epoch 0, without the controller's random offset.

All three concern timing or numbering, on which P1 to P3 do not depend.
