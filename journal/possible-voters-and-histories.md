# Who may still vote, and which history is current

Testers, which are models, lost acknowledged payments in six ways with true confirmations alone. Each time a recovery took missing evidence for proof.
`planner/voters.go` now says who may vote, and `lineage.Compare` which history descends from which. These were designed, not measured against each other: only the chosen options were built.

## The process behind an id

| option | result |
|---|---|
| Count a process only if it answers for the member's incarnation | Safe, but a voter that was emptied in place, or has restarted and not yet inherited, needs a confirmation for a process that cannot exist. Operators would learn to confirm without checking. |
| Remember a changed address in the layout | It is lost with the store, and misses an address that moves to another machine. |
| Use the host mark | It does not survive a reboot, which a new disk usually needs. |
| **End each incarnation with a hash of the machine id and the address** | Chosen. Every membership then says where its members ran, with or without a store, and 0.5.0 ignores the suffix. |

The first version failed 6 seeds of `TestRegionSeeds` on liveness. That test's operator reported no location, and never confirmed anything, even for a shard whose logs were all empty.
There an empty process and a replaced one look the same, so the refusal is right, and the operator now confirms the nodes that run.

## Demoted voters

Refusing a demotion without a working primary leaves the race in which the partition starts just after the write. Counting every unreachable reader needs no state, but an operator
would have to stop a distant region's readers for each forced failover. `Layout.FormerVoters` costs one more write. The primary's report is not enough to end an entry, since a member that has not read the layout can succeed it.

Beside standby controllers, every unreachable node does count, because another store may have promoted it. The nodes that the last recovery could not reach are exempt: its
confirmation lasts until they reach the survivors. An operator who starts them earlier, and fails over to them, gets two conflicting histories.

## Histories

| option | result |
|---|---|
| A generation made from the time | JSON's 2^53 leaves 13 bits for it. |
| A higher generation descends if it started later | A controller with a fast clock makes an ancestor fence its own descendant, and a wrong clock decides what is erased. |
| **A recovery lists the histories that it knows** | Chosen. Clocks decide only which side of a conflict serves. The second option remains for generations that the list lacks, as after 0.5.0. |

Fixing `Compare` was not enough. Three more places compared generations: a stream, on which the other side's primary declared a node errant, the filter of the store's views, and the controller's search for the
working primary, which a fenced node with a higher generation hid.

## The simulator

No seed had found these, because the simulator had one store, and an operator who confirmed every region without stopping any, so its checker had to excuse the old voters.
`TestStandbySeeds` has three stores and a truthful operator, and excuses nothing. With the logic of 0.5.0 put back, one piece at a time, its seeds fail for a replaced process, a spare node,
a demoted voter, a region's name and a higher generation. It also found [a new bug](bugs/empty-node-copies-replaced-history.md). It has no splits, and no lossless recovery from an old disk.
