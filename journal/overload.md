# Heartbeats and capacity at saturation

## Problem

A closed loop of pipelined payments changed the primary in 3 of 9 runs, and its rate was about 10% below the first release's.
**Late heartbeats are now rarer, but overload can still change the primary on a host that withholds processors.**

## What the traces showed

Each node kept a flight recorder, and wrote it when it was deposed. Eleven traces, all from busy hosts, showed:

- Senders that were runnable for 7 to 24 ms while the executor and the applier ran. Go queues a woken goroutine on its waker's processor,
  and a saturated executor never blocks.
- Collections with hundreds of runnable connections, and a stop of the world that took 23 ms.
- TLS handshakes on several processors at once. A handshake's turn expires after 2 ms, so it limits little on a slow machine.
- A `madvise` of 8 to 18 ms for one huge page in six of them.

## Options

Changes of primary are too rare to compare, so the senders counted their gaps above 12 ms, over the loading of accounts, 4 s of saturation and the
verification. Three 8-core virtual machines each ran three voters and alternated the builds. The primary had 4 cores. A shard that goes idle adds a few gaps.

| Option, by itself | Gaps in a run: median; range of 11 or 12 runs | Kept |
|---|---|---|
| None | 36; 26 to 58 | |
| Map 512 MiB of heap at start, so that no `mmap` waits for `madvise` | 50; 20 to 63 | No: a wrong guess. |
| Twice as many Go processors as cores | 8; 4 to 22 | No: under a cgroup's quota it would invite throttling. |
| The executor yields every 2 ms | 10; 2 to 22 | Yes. |

The applier, merges and the checksum now yield too, which added no measurable gain: 11 gaps (4 to 18, 9 runs) against 40 (17 to 59, 15 runs) without
any yield, at the same rate. Gaps of 16 ms or more fell from 10 to 5. **Those of 20 to 48 ms stayed at about 4**, and none of these 24 runs changed the primary.
With 4,000 unpipelined connections, neither more processors nor `GOGC=300` made a clear difference.

## Capacity

The protocol was the first suspect, but its steps take 1.4% of the primary's processor time. The executor is busy all the time, while three cores are idle. Two cache
misses took 22% of it: a flag that the payments role had added to each call, and the payment's encoded terms. `warmCache` now loads both.

Thousands of payments a second, with five voters on one 32-core machine, in alternating runs of 3 or 4 s:

| Wait for the host's processors in each round | First release | Before | After |
|---|---|---|---|
| 19 to 127 s | 425, 481, 570 | 407, 352, 465 | 508, 523, 512 |
| 368 to 683 s; with the yields | 178, 278, 268 | | 169, 160, 240 |

The second row is too disturbed to rank the builds, but it does not confirm the first. The first row's six runs of the new code, which had no yields, changed the primary in two. The second row's changed none.
