# Short-lived elements

**Problem.** A payment between shards keeps its chunks and groups as elements, which live for some milliseconds. Each left a tombstone in the overlay's B-tree, and later in Pebble.
On [64 shards](many-shards.md), that tree took 5% of a primary's time and 14% of another voter's, and Pebble's compactions 5% of a primary's. Each `ATOMIC` also looked for its new request id in Pebble.

**Decision.** The layers below an overlay do not change while it is active. For one put in 32, the engine looks up in the background the range around that key in which they have nothing.
Within such a range a deletion removes the put, and a read stops at the overlay. A replaced write no longer counts towards the memtable's size. No file changes.

`BenchmarkShortLivedElements` applied 20,000 frames, alternately on a busy machine. Its processor time includes flushes, compactions and building the frames.

| option | processor time (s) | result |
|---|---|---|
| Before | 25.3, 26.7, 28.2 | 110 MB resident |
| Absent ranges | 18.1, 18.7, 18.7 | **Chosen.** 245 MB resident, since a memtable now fills with live elements. `memory_budget` counts them. |
| The same with a B-tree of degree 8, or 4, instead of 16 | 20.8, 23.0, 21.1; 20.7, 23.6, 22.3, beside 19.9, 22.2, 21.6 | No gain, although each frame copies smaller nodes. |
| Dropping tombstones at the flush | not built | It leaves the tree large, and the reads as they are. |
| Covering the ranges with range deletions, as scans do | not built | Each flush would add one to Pebble for every channel. |

A wrong guess: that `Apply` itself would be much faster. It took 460 to 485 µs a frame before and 422 to 492 after. The gain is in the background. The tree stays deep, because it also holds the request records, and each frame copies a path for every channel.

**Tests.** `TestShortLivedElementsLeaveNoTombstones` and `TestAbsentRangesHideNoElement`.
