# Where primaries run

**Problem.** The shards of a failed host elect at the same moment. Each ranked its voters by the primaries on their hosts, and all read the same counts, so up to 80% chose one host.
Nothing moved them back. `rebalance` evened out zones first, so the only host of the third zone had twice the primaries of the others. The counts also made every node follow every shard's route.

## The successor

| option | result |
|---|---|
| Counts of primaries, then a hash (0.4.0) | The hash only breaks ties, and a difference of one primary is no tie. |
| The hash alone | Not built. With four shards on five hosts it misses the free host three times in four. |
| Each node computes one plan from all routes | Not built. It needs every route on every node, which grows with shards times nodes. |
| **The controller stores a successor in each layout** | Chosen. It is one key of the ranking, below every key about health, so a wrong plan costs only balance. |

The cost of a successor is first the number of primaries that its host would already take from the same failed host, and then that host's load. A greedy plan from nothing would shift after every change of a count,
so a successor is kept unless another is strictly better. One change of primary then rewrites 2 to 4 layouts, in the planner's tests with 4 to 256 shards.
Shards that share no host get no plan, and so no writes. The plan is for one host: when a zone fails, some planned successors fail with it, and the hash decides among the rest.

Measured with 24 idle shards on five emulated hosts, on a machine with a load of 40 to 80 on 32 cores. Each run kills three hosts in turn, after a `rebalance`. The table has the most primaries that landed on one host, of those that moved.

| | the hosts return | the hosts stay down |
|---|---|---|
| counts and hash | 3 of 4, 3 of 8, 5 of 6 | 2 of 4, 7 of 7, 6 of 6 |
| planned successor | 2 of 5, 2 of 5, 3 of 7 | 2 of 5, 2 of 6, 4 of 8 |
| an even share of the latter | 2, 2, 2 | 2, 2, 4 |

## Moving back

The leading controller makes one switchover in each polling round, from the busiest host, if that strictly lowers the imbalance. It is a request to the primary, not an operation:
an operation would also rebalance the tree, and hundreds of them would bury the operators' own.

- **Hosts before zones.** A host's processors and disk are what primaries compete for. `rebalance` left 4, 4, 4, 4 and 8 primaries on the five hosts, and now leaves 5, 5, 5, 4 and 5.
  Shards on hosts of their own still spread over zones. `bootstrap` uses the same cost in place of a rotation by shard number, so that nothing has to move in a new fleet.
- **A slow host looks healthy once its primaries have left,** so a fixed delay would hand them back for ever. The delay doubles for a host that loses a primary after it got one.
- **An operator's choice** could have been a field of the layout. That would add a write to the store to every switchover, so the controller reads its retained operations instead, and the choice lasts for their hour.

In the run whose hosts returned, the last one had none of its primaries 22 s after its start, 2 after 32 s and 6 after 42 s. The hosts then had 3, 4, 6, 6 and 5 for the remaining 20 s, which is not even.
The machine was starved and primaries also changed by themselves, which holds their hosts back; that cause was not confirmed. Late payments during the moves were not measured. Each move is an ordinary switchover.
