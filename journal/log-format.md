# The replication log's format

## Problem

Every commit waits for this log's `fdatasync` on three voters, up to 5,000 times and 80 MB a second. Recovery must tell
a torn tail from a damaged synced frame (D2), although any subset of the unsynced blocks may have persisted. A truncated
frame must never return: a voter has answered a fence without it. And an idle node must stay small, because a test
machine runs 1,856 of them.

## Torn tail or damage

| option | verdict |
|---|---|
| Damage if a valid frame follows an invalid one | Wrong: the blocks of one unsynced batch persist in any order. Every power loss could cost an incarnation, and five at once the shard. |
| Each batch records the synced offset before it | Says nothing about the last batch until there is another, which on an idle shard is never. |
| A synced offset in the file's header | Dirties a second, distant page for every sync. Not built. |
| A marker after each sync, in the stream (chosen) | 16 bytes in a page that the next sync rewrites anyway. It survives a process crash at once, and a power loss after the next sync or writeback. |

Syncing the marker too would double the commit's disk time, so only `Truncate`, `Reset`, `Open` and `Close` do. The
remaining hole needs a power loss and media damage in the same last batch; the last section closes most of it. A marker's tag
depends only on the segment number and the offset, so that it is found even when the header is damaged. A client that
guessed both could make a torn tail look like damage, which costs an incarnation and no data.

## Never reopen a segment

The chain hash alone does not stop a stale frame. If frame A is torn and B survives behind it, the parent sends A again,
byte for byte, and at the next recovery B validates. The file system interface has no truncate, and zeroing a tail is not
atomic. So nothing is ever cut: a new segment's header says where its predecessor ends. Rotation, truncation, reset and
recovery became one step, and one crash test covers them all. The cost is one short segment for each restart.

The first version repaired a damaged log lazily, at its first write, so that a crash before the node had saved its new
incarnation would not erase the evidence. That put a hidden ordering rule on the caller and a nil writer on the commit
path. The `OnDamage` callback replaced it.

## Sync latency

`go test ./internal/wal -run xxx -bench Sync -benchtime 4s`: one frame for each sync, ext4 on a virtual disk that other
work shared, 8 cores of an AMD EPYC. One run; p50 / p99 in microseconds.

| frame | growing the file | zero-filled spares | recycled spares |
|---|---|---|---|
| 512 B | 169 / 652 | 152 / 431 | 150 / 370 |
| 4 KiB | 444 / 740 | 170 / 501 | 174 / 580 |
| 15 KiB | 369 / 637 | 204 / 625 | 189 / 509 |
| 64 KiB | 462 / 788 | not filled: 485 / 802 | 261 / 714 |

The floor is the disk's 165 us for an overwrite; an append takes 415 us, because it commits the file system's journal.

- **Padding each write to a page** gives the first row: seven of eight small syncs do not change the file's size. It also
  keeps the kernel from reading a recycled page before it overwrites a part of it.
- **Zero-filling** saves 165 to 275 us at 4 to 15 KiB, and writes every byte twice. It is done only after an interval
  with 20 syncs or more that average at most 64 KiB. The first limit was 16 KiB, about what a journal commit writes, which paced frames exceed at the peak rate. Readers, which sync ten times a
  second, never fill. Spares grow with the log from 1 MiB, and an idle log is one 4 KiB file.
- **Recycling** gives the same gain for nothing, once the log has reached its retention.
- Spares get their final name off the commit path, so a rotation adds no sync.

## Opening

Reading 8 GiB at every start would take tens of seconds, so `Open` reads the headers and only the frames that storage
must replay anyway. With 256 segments, the count of an 8 GiB log, and a cold page cache, it takes 85 ms
(`-bench Open`, which uses 16 MiB segments). Damage in an older segment is found by the cursor that reads it, and
is treated as a purge, since storage has those frames.

## The durable state

A fence waits for the promised epoch to be saved. Write, sync, rename and directory sync took 650 to 710 us; overwriting
two fixed copies in turn takes 380 to 390 us (three runs each). Alternating between two slots would need one sync, but
damage to the newer slot would then silently bring back an older promise.

## Do the tests notice?

The crash test recovers from three crash images before every file system operation, and the bit-flip test flips a bit at
every offset. Six mutants were tried: a tag without the segment number, no markers, no directory sync for a new segment,
keeping the frames before a damaged header, no marker search in spares, and an unsynced marker after a truncation. The
last one survived, because it needs a power loss and a bit flip together, and now has its own test.

## Markers were not enough

Zeroing the last 4 KiB after a clean close dropped 11 synced batches as a torn tail, because the markers went with the
frames. And the simulator lost writes as soon as it could flip a bit in a batch whose marker a power loss then took.

| option | verdict |
|---|---|
| Every invalid tail is damage | A power loss of the whole shard would cost every incarnation, and need an operator. |
| Acknowledge only once the marker is durable | Exact, but two fsyncs in every commit. Not built. |
| A parity block after each batch | The next batch overwrites it, possibly before the marker is durable. Not built. |
| A sync point in a file of its own (chosen) | One more `pwrite` for each sync. It is synced four times a second, at `Close`, and before a segment's first frame, which adds two fsyncs to a rotation. It also reveals a truncated or deleted segment. |
| Torn only if a sector is still zero (chosen too) | A crash leaves each sector old or new, so anything else is damage, even with no marker and no sync point. |

The last rule must know the old contents, so segments are no longer recycled. By the table above, that costs nothing up
to 15 KiB a sync, where spares are zero-filled, except that each byte is written twice; at 64 KiB it costs about 200 us.
A frame of payments ends in a zero byte, which alone in a sector would look unwritten, so the next marker's magic is
written with the batch.

Neither rule changes the segment format. The first release ignores the new file and always starts a higher segment, so
"the newest segment is above the sync point's" identifies its recycled files after a rollback.

What remains needs a power loss, and damage that returns a sector of the last quarter second's batches to zero along
with every later marker. That is byte for byte a torn write.
