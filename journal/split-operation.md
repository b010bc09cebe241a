# The split as an operation

## Problem

The source's log decides whether a split forks. Something must still choose the slots and the nodes, wait for hours, ask once, publish, and undo a canceled
split, while controllers, primaries and the store itself may be lost at any step.

## Where the state lives

| option | verdict |
|---|---|
| In the operation's step | A canceled or timed-out operation stops running, and is deleted after an hour, but its spare nodes still have to be erased. A fork that was requested still has to be resolved. |
| A key `splits/ID` beside the child's layout | Two keys to keep consistent, and every user of spare nodes would have to read both. |
| The child's layout (chosen) | Each step is one compare-and-swap. The routes and the slot key are written in the same transaction, and the existing claim of spare nodes covers it. |

The operation only supplies the wish: a split whose operation no longer runs is aborted. The step to `forking` depends on the operation's revision, so a cancel is before it or after it.

- **A cancel always goes through the source's log,** even in `copying`, where the store alone says that no fork was requested. The store may be a restored copy, and the next step erases replicas.
  For the same reason a spare node is erased only while it reports that it has no fork. The price is that a cancel needs a primary.
- **A canceled child stays in the store** as an empty layout. Deleting it was the first plan. But a store that lacks a shard takes it from the spare nodes' reports, which is how a lost store finds the children,
  and a controller with a report that is one second old would have shown a shard that needs `recover-store`.
- **A child is hidden until it has slots.** Otherwise each fleet-wide operation, alert and script that waits for healthy shards would need an exception. Only the spare accounting and the recoveries see it.
- **The number and the nodes are chosen again when the step starts.** With `all`, the last step starts a day after the plan.

## Counting load

| option | cost of a request | verdict |
|---|---|---|
| Permanent counters for each slot, and a sketch of tags | An atomic addition on a shared line, and a hash of the tag. Not built. | It would give a history, which nothing needs yet. |
| Count only while a measurement runs (chosen) | 2.4 ns, and 81 ns during that second (`BenchmarkRecordKeys`, shared machine) | `top` and the default split each take a second. |

A merchant's load is mostly credits that other shards deliver, so deliveries count too. The default cut is one point in the shard's slots, which keeps the slot map at about one range a shard.
A small uniform weight makes the same rule divide an idle shard by slot count.

## The copy

A young shard is copied from its log, which is already paced, and payments hardly noticed. With snapshots of about 650 MB they stalled for seconds. All runs are at 40,000 payments/s on an idle 32-core
machine whose one disk writes 2 GB/s in a burst, with eight receivers.

| receivers | runs | late, of the whole run | longest wait | each copy |
|---|---|---|---|---|
| As for any snapshot: 32 streams each, with writeback started every 2 MB | 5 | 17, 56, 58, 64 and 73% | 1.7 to 20 s | 4 to 25 s |
| The same on tmpfs, as if on other machines | 1 | 0.15% | 69 ms | 3 to 6 s |
| 2 streams, one sync of 2 MB at a time, then idle for 3 times its duration | 1 | 26% | 212 ms | 14 to 22 s |
| The same, idle for 10 times (chosen) | 1 | 2.2%, and 0.03% until the split's end | 158 ms | 9 to 10 s |
| The same, with a fork only to warm nodes (final) | 3 | 3.5, 5.8 and 14.6% | 170 to 208 ms | 8 to 18 s |

The first guess was that the donors suffered, since four of the source's five voters export at once. The run on tmpfs shows that it is the receivers' writes. During the stalls the disk wrote
only 0 to 250 MB/s, so it degrades once it is overrun, and the slower pace finished sooner. The disk's state differs between runs, and single runs do not settle the factor.
The 0.03% did not repeat. Pacing removed the waits of seconds, but not the lateness, and the wait for warm nodes has shown no gain.

Open: one of four runs that copied from the log stalled for 14.7 s, from 12 s after the split's end. It used half as much CPU again as the runs with snapshots, and its virtual CPUs waited for the host for 19 s, against 1 to 5 s.
Its logs were not kept, so the cleanup, the disk and the host are not told apart.

Pacing costs a copy on a disk of its own nine tenths of that disk's speed, so a node paces only if the routes show another node with its host or its address. A replacement's copy is never paced, since the shard lacks a voter meanwhile.
Not tried: a chain through the child's voters, as a region's readers form, which would load one voter of the source instead of four.

## Many splits

`split-shard all` took 8 shards of three voters to 16 under payments between shards, with 48 to 51% of the load moving in the four shards that were read, and the benchmark's check passed.
The second round, to 32, stalled at 26 shards: about 100 nodes at 3.5% of a core each exceeded the test's four cores, and the store lost its quorum. The [growth to 256 shards](growth-to-256-shards.md) ran on separate machines.
Planning 64 children of 29 nodes takes under 0.4 s.

A fleet that has doubled twice consists of three quarters spare nodes, and each controller polled all of them every second: 5,568 polls beside a monitor that is limited to 600.
Settled spare nodes are now polled in turn, about 200 a second. That was reasoned, not measured.

## On separate machines

The question that one machine cannot answer: does a split with snapshots meet its targets at 40,000 payments/s when each node has a disk of its own?

It does. Five voters and five spare hosts had a machine each, and [performance.md](../docs/performance.md#splits-on-separate-machines) has the three runs. No payment was late, the moved slots paused for 11 to 14 ms,
and the others for 3 to 5, which is about the interval between frames. All five receivers needed a snapshot, and did not pace their writes. So the shared disk caused the earlier misses.
The machines were the quietest of a larger set, and the shard had no distant nodes.
