# How the protocol is structured

**Problem.** The simulator must run the code that runs in production, and that code must also commit a frame every few hundred
microseconds. Failover, ack set changes and re-parenting interleave freely, so a bug is most likely in a transition that nobody listed.

Only the chosen option in each section was built. The others were rejected by reasoning, and have no numbers.

## One level-triggered state machine

| option | verdict |
|---|---|
| A goroutine for each procedure, with blocking calls | Easy to read, but cannot be simulated deterministically. |
| Separate machines for commit, failover and tree, wired together by the node | The dangerous interactions (a fence during a truncation, a probe during a candidacy) would be in the wiring, which the simulator would have to imitate. |
| `Step` returning a list of effects | An allocation for each acknowledgement, and effects that run after later state changes. |
| **One `Replica` for every role, with an `Effects` interface; each input records a fact, then `advance` re-evaluates every activity** | Chosen. |

A precondition such as "reply to a fence once the promise and the log are durable" is written once, in `advanceFence`, whichever of
the three inputs arrives last. The node calls the replica under a mutex rather than through a channel, which saves a goroutine
hand-off for each acknowledgement. Frames do not pass through the replica on their way out: a `Shipper` reads a log cursor.

## Unknown outcomes of a compare-and-swap

The first design settled an unknown outcome with a second write that bumps the revision. Repeating the identical swap does the same
with no second kind of request: either copy advances the revision, and the record says who won. Records from watches, swaps and other voters'
messages then all go through one function.

## Pre-votes are broadcast, not requested

With request and reply, the first voter to see a closed socket asks the others before they have seen it, is refused, and retries
after a backoff. That backoff would be most of a crash's write gap. Instead each voter announces that it has lost the primary, and
every voter that hears enough announcements tries F1. etcd picks one. The cost is up to four swaps in place of one. On separate
machines with a 2 ms round trip, one crash went from the first voter's detection to publication in 59 ms, of which the two swaps took 31 ms.

## A switchover allocates its epoch before it holds writes

Allocation does not stop the old primary, so that swap is outside the write gap. If the switchover then fails, the primary must
switch over to itself, which F0 needs anyway.

## Log retention is a size, not a position

The design retained the log back to the slowest replica, up to a cap. That needs every replica's position at every node, and a dead
replica holds the log at the cap anyway. Always keeping the cap retains at least as much, with no messages. The cost is disk: a
healthy shard uses its whole `log_retention`.

## What was wrong at first

[simulator.md](simulator.md) and [fault-findings.md](fault-findings.md) list the bugs. Two wrong guesses were in this design itself:

- A voter that needed a snapshot was to take a new incarnation, and so had to leave the ack set first. With `min_ack_set_size` equal to
  the number of voters it never could. A catch-up snapshot now keeps the incarnation.
- The search for a substitute parent yielded to each retry of the planned one. Beyond a 100 ms round trip a retry was always due, so a distant
  relay never searched. They now alternate.

## The tree in its own package

A review (by a model) counted 47 fields and 243 methods on `Replica`, any of which could write any field. The streams, 1,565 lines, moved to `tree`, which cannot import `protocol`.

| option | verdict |
|---|---|
| Every effect returned as a list | Rejected by reasoning, as above: a list for each acknowledgement, and a caller that can forget to run it. |
| A callback interface into the replica | Rejected: that is the old access under another name. |
| **Stream I/O through a `Transport`; changes to the log, promise and commit returned as a `Receipt` or `Admissions`** | Chosen. Both are values on the stack. |

The traces of 480 seeds were the same before and after. On four shared cores at 20,000 payments/s, in three alternating runs, the primary took 0.66, 0.64 and 0.60 cores before and 0.67, 0.62 and 0.58 after.
The median latency was 4.8, 4.2 and 4.2 ms before, and 4.8, 3.7 and 4.5 ms after. The machine was busy, so this rules out only a change of more than about a tenth.

With `ackset`, `election`, `incarnation` and `lineage` also gone, `Replica` had 34 fields. Five small structs group the rest into 21. That grouping is for the reader, and restricts no access.
The aim was about 15: the primary's commit state and the repair of a log are what could still leave.

## A downstream starts after the state is published

A winner admitted its voters in the step that elected it, and a downstream's goroutine could ship the previous state, which lacked the epoch. The voter closed the stream and waited 100 ms.
The review saw that in 7 of 268 switchovers. Its prototype held such a message in the sender, which covers one field and is outside the simulator. Now the replica publishes first, and the simulator checks the order (T8).

On four cores, 360 switchovers under load had 9 such messages before, and none after. None took 100 ms to its first commit, before or after, nor in another 360 each: a majority commits without the voter that was hit.
So the cause is shown to be gone, but the review's slow switchovers were not reproduced.

## The numbers of the rules

The rules of 0.4.0 had gaps, and the letter E covered four subjects. C3, F1, F2, F4 and F5 had been unused, and mean other rules in the earliest entries. Older entries use the old numbers:

| old | E1 to E4 | E5 | E6 | E7 | E8 | E9 | E10 to E12 | E13 | E14 | E15 | E16 | E17 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| new | A3 to A6 | F1 | F2 | F4 | F5 | F7 | D8 to D10 | S7 | F8 | D11 | F9 | F10 |

## Which decisions have one owner

The reviewer was a model that wrote none of the code. It searched commit 0e17d3ee for each decision's callers and comparisons, read the matches, and ran no tests. It may have missed a second owner.

`Replica` has 21 fields and 177 methods, against 47 and 243 at 9663aa7. Five of the fields are structs that only group others.

| decision | owner | second place |
|---|---|---|
| current history | `lineage` | **Yes.** `planner/{authority,recovery,loss,rebuild}.go`, `incarnation/boot.go`, `protocol/rejoin.go` and `model/shard/superseded.go` compare generations or store ids themselves. `contradictsRecord` and `findStoreMismatch` both test whether the store is older than a disk. `planner/loss.go` and `lineage/evidence.go` both recognize a restored disk's promise. |
| which process counts as a voter | `incarnation` | **Yes.** "The same or an inherited incarnation" is written in `election/tally.go`, `planner/tolerance.go` and `planner/revocation.go`. `protocol/duplicate.go` handles two processes of one node. |
| ack set | `ackset.Choose` | No. A new epoch, a running primary and the planner's prediction call it, each with its own view. |
| successor | `election`, `RankSuccessors` | The ranking has one owner. `planner/primaries.go` has its own test of eligibility. |
| step-down | `election`, `chooseStepDown` | No. `protocol` deposes a primary on a later promise or origin, which is not a choice. |
| parent | `tree`; `planner` for the planned one | Two by design: a node must find a substitute without a controller. |
| how a request runs | `server/path.go` | **Yes.** `shouldDefer` in `executor/deferred.go` chooses the background, and forwarding is decided after the path. The simulator runs neither. |
| slot owner | `hashslot.Map` | **Yes.** `topology/routes.go` and `routing/cluster.go` each derive a map from the shard count. They agree because both call `NewEvenMap`. The map has no version, and `server` checks ownership, not `executor`. |
| operation | `planner.Operation`, `StageRunner` | **Yes.** `controller/recovery.go` and the simulator's `recovery.go` and `forcedfailover.go` each drive recoveries. `adminapi/request.go` and `planner/plan.go` still branch on the kind. |
| timeouts | `timeouts.Compute` | **Yes.** `node/runtime.go` computes them from `failure_timeout`, while `serving` reads `timeouts.Default`. The values that `serving` reads do not depend on that setting today. About 290 other lines declare a duration, outside tests and development tools. |

Branches for format versions 1 to 3 remain in `storage`, `datadir`, `planner` and `protocol`, and are not confined to a migration.
