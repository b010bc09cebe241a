# The processor time of replication

## Problem

Five voters took about 3.0 cores at 40,000 payments/s, and the target is 1.5. A frame passed through four goroutines on a voter
and thirteen hand-offs on the primary. A voter made about 12 context switches for each frame.

## Method

Five voters, three controllers and the load generator on 8 reserved cores of one virtual machine, with TLS, on loopback without link or disk
emulation, and one ext4 disk without a journal. 40,000 payments/s for 7 to 12 s on 100,000 accounts. Processor time is from `schedstat`.

Other work kept the machine's remaining cores and its disk busy. Consecutive runs of one build then differed more than most changes did: the disk's
latency set the number of syncs, from 300 to 1,200 a second. Nine runs of variants in turn decided nothing. What worked was to give **each voter of one
run a different variant**, so that all see the same frames and the same noise.

## Changes

| change | a voter's cores, before and after | gain | kept |
|---|---|---|---|
| The goroutine of a step sends its packets, and an idle reader syncs its own frame | 0.54, 0.48; the primary 1.42, 1.38 (one pair of consecutive runs) | 10% | yes |
| Socket calls bypass Go's scheduler | 0.610, 0.608; 0.667, 0.640; 0.645, 0.644 | 1.5% | yes: the event loop shares them |
| Segments are prefilled for syncs of up to 64 KiB, not 16 | 0.608, 0.609; 0.640, 0.660; 0.644, 0.624 | none | yes, for the latency in [log-format.md](log-format.md) |
| Apply every 8 ms, unless a request waits | 0.609, 0.557; 0.660, 0.579; 0.624, 0.555 | 11% | yes |
| The reader waits in `poll` on its own thread | 0.566, 0.535; 0.534, 0.556; 0.549, 0.534 | 1.5% | no |
| A goroutine in `nanosleep` keeps one processor from idling | 0.566, 0.500; 0.534, 0.534; 0.549, 0.511 | 6% | no |

Alternating whole builds, the five voters took 3.75, 4.00 and 3.69 cores with 7024824, and 3.33, 3.24 and 3.39 with these changes and the event loop.
**The target is missed.** Without link delay a commit is so quick that [frame pacing](batch-pacing.md) contributes nothing to these figures.

- **Syncing on the reader** was rejected earlier, because a slow disk would then sync one shipment at a time and silence the voter. So the reader syncs only a
  shipment that it had to wait for. With a backlog it goes on reading, and the syncer batches as before. On this disk a third of the syncs' time was still the syncer's.
- **Writing from the sealing goroutine** needs a write that cannot block, which TLS does not offer. A buffer below TLS does. Shipments above 48 KiB
  still go to the feeds' goroutines, which encrypt in parallel.
- **A commit that no frame follows** cost four packets at once. While frames are less than 4 ms apart, it now waits that long for the next. This was not measured alone.
- **Go's monitor thread** took 16% of a voter. It sleeps while the process is idle; each `fdatasync` wakes it, and it then polls every 20 µs. Both
  rejected rows keep it at its slowest rate. Waiting in `poll` was expected to save a third. It removed the monitor from the profile, but the socket stays
  registered with Go's poller, whose thread still wakes for every packet. The sleeping goroutine works, but takes one of the process's processors for good and depends on the runtime's internals.
- **Giving up the processor before `fdatasync`** (`runtime.entersyscallblock`) should have let that thread sleep through the sync. Two voters with it took 0.49 and 0.52 cores in two runs, and two
  without 0.46 and 0.48, and they made 900 more context switches a second. Not kept. On separate machines the monitor is 19% of a voter, and the sleeping goroutine removed no context switch.
- **One write for each sync**, with the marker and the sync point deferred, was not built. The sync point's write is about 1% of a voter, and the marker's is as small. Without them, a
  process crash would leave the last synced frames without evidence, as only a power loss does today (D2).
- **A raw `fdatasync`** would stop the whole process at the next collection during a disk stall. **`io_uring`** is disabled in common container runtimes, so it
  would be a second path beside the one that the crash tests cover. Neither was built.

## What is left

The profile of a voter, with the reader in `poll`:

| part | share |
|---|---|
| `fdatasync`, with three waits on this disk: data, inode and cache flush | 22% |
| Go's scheduler and poller | 15% |
| Applying | 14% |
| Reading, decrypting and decoding | 16% |
| Writing the log | 8% |
| Acknowledging, with the loopback's delivery | 8% |

All but applying are costs of a frame, not of a payment. Halving them takes half as many frames, which costs latency, or a thread that Go does not schedule.

## Heartbeats

A heartbeat was a shipment, so it waited for the replica's mutex, for a feed's goroutine and behind frames. Now one goroutine writes it to the control
connections from an atomic pointer, which each tick renews. It stops 100 ms after the last tick, so that a stuck replica is still replaced. A voter polls the leader's control
socket before it suspects, since Go runs timers before it polls the network. Neither helps if the host withholds the processor.

## Catch-up

In a run of four shards on five machines, three of the largest bursts of late payments began within a second of a machine's expected return. Each of its four voters could take 200 MiB/s of a
donor's disk, and frames in the donor's memory were free. A feed that is behind now gets a sixth of that while its shard takes writes. At 35 MB/s that is still 140,000 payments/s. So that it
always converges, it may also replay at twice the rate at which the frames were written. The cost is a longer time outside the ack set: a computed 6 s after an outage of 15 s, in place of 1.

Pausing in proportion to the time that a write blocks was considered. The kernel's buffers hide a full link from that measure, and on a long link it would punish the round trip.

## Hearing of a kill

A kill was noticed no sooner than a power loss. The last thread to exit frees the process's memory, and only then releases the table of descriptors that all threads share.
The time from the signal to the end of a connection, on the busy machine:

| process | ms |
|---|---|
| A test program with 300 MB of small pages, 7 kills | 0.5 to 2 three times, 53 to 85 four times |
| The same with huge pages | 0.8 to 10 |
| Small pages, and the socket only in one thread's private table | 0.3 to 4 |
| A voter with about 450 MB, of which storage has 200 in huge pages, 6 kills | 57 to 312 |
| The same with Go's heap in huge pages too, 9 kills | 13 to 61 |

Huge pages looked like the simplest cure, and are the commit "Ask for huge pages in the heap". In ten kills each at 40,000/s, with 1 ms links and data on tmpfs,
the median gap fell only from 33 to 28 ms, the worst rose from 40 to 58, and 1,201 payments were late in place of 1,291. The timeout of 20 ms still
comes about as early, and would come first on a node with a larger budget. A fault on a huge page can also [stall the collector](storage-stalls.md). So it was reverted, and **the target of 15 ms is missed**.

Two cures do not depend on the memory's size, and neither was built. A thread with a private table is unsafe under Go's runtime, which uses its poller's descriptors from any
thread. A second process that shares the address space would leave the freeing until after the sockets have closed, clients' included. It needs assembly for each architecture, appears as
a second node in `ps`, and dies with the node if the kernel runs out of memory.
