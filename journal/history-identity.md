# One owner for the identity of a history

**Problem.** A design review (by a model) found that no package decided which history is current. The checks that keep old voters from electing ran on goroutines in `node`, and answered the protocol through three callbacks.
The simulator set only one of them, and had a simpler copy of the rest. So no seed ran the two guards against a second primary.

Those checks also had to guess. A lone survivor's report of a forced failover and a stolen reader's key look the same, so a voter ignored a lone reader that a distant node contradicted.
That lost writes in the first case, and did not protect a shard of one region in the second.

**Decision.** Package `replication/lineage` has no I/O.

| part | decides |
|---|---|
| `HistoryID`, `Compare` | the order of two histories, for the protocol and the planner |
| `Signer`, `Verifier`, `Proof` | what a controller has stored. A `Proof` has no exported field, so only a verification makes one. |
| `Guard` | whether a replica may inherit, elect or serve, and when it fences itself. Queries and the fence are effects. |
| `ViewFilter` | which layout a node follows |

`HistoryID` has no field for the generation, which is part of the origin's epoch. The accessors for a fenced node's durable state stay in `model/shard`, because `disk/lifecycle` needs them and may not import `replication`.

## Signatures

A controller signs with its TLS key, and attaches its chain. No new key or configuration is needed.
The first version accepted only the ids in the node's cluster file. A deployment test replaces the lost controller under a new id, which removed voters would then have ignored.
So `init` now marks controllers' certificates with an organizational unit. It counts for recoveries only: a retired controller's key must not be able to name a member.

| question | choice | rejected |
|---|---|---|
| When to sign | Before the write, in the same transaction. Only a stored statement becomes visible. | Afterwards, which gives the exact revision, but leaves a window if the controller dies. |
| A layout's revision, which the store assigns later | The replaced revision plus one. It lies above every earlier layout's and at most at its own, so the order holds. | The sender's word: a reader could claim a huge one, and make the real store look like an old copy. |
| What is signed | The layout itself, compressed. | A digest of the view. It breaks whenever a release adds a field to the plan. |
| Where a node keeps the recovery | A cache file. Losing it costs a witness, and no guarantee rests on one witness. | The durable state, which would grow by 1 KB in each vote's fsync and each status. |
| Expiry | The chain must have been valid at the signed time. | The present time: voters that return after a year would ignore the proof. The cost is that an expired controller key can backdate a statement, which it needs a valid node's key to deliver. |
| Without TLS | The same statements, with an empty signature, so that dev clusters run the same code. | |
| Before format version 5 | Any unsigned report fences, since a controller of 0.4.0 signs nothing. The exception is deleted: an outage from a stolen key is better than a loss. | |

A reader can still delay a restarted voter as a mark store. That fences nothing.

## What the simulator found once it ran the guard

- **A loss.** A check that nobody had answered allowed a voter to inherit. An earlier fix had repeated the check before elections, but acknowledgements need no election.
  A voter that started before its network then acknowledged for a primary that had kept running in one zone. `TestReturningVoterSeeds` found it, and a check now needs an answer.
- **Three scenarios claimed more than real nodes did.** They expect writes within 1 or 2 s of a restart beside a silent voter or zone, and real nodes waited 2 s for it, twice.
  The tests stayed as they were. The check now ends after 200 ms if only one zone of the node's own region is silent: a later history has voters in two zones.
  A distant zone gets the full 2 s, since it may hold all survivors, and its first TLS request takes three long round trips.
- A voter that has been current with a primary now skips the check. Its history already has a primary, so waiting for a silent member only delayed the next election.

A relay on a rolled-back disk now passes the proof on, which fences old voters that reach only it. One real-process test had assumed that they keep feeding it.

**Mutants.** Each guard has one, and three of the 15 are left to unit tests. Random seeds catch those of the refusal, the signatures and the layouts within the first 20, and `TestReturningVoterSeeds` those of the two checks before a vote within its first two.
Deleting the check at a first contact at first survived 40 seeds, because it needs four conditions at once. Half of the seeds now have them all, and draw only the timing.
The guard costs 27 ns for each step of a replica, without allocation.
