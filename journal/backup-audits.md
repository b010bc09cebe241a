# Backups that cost what changed, and notice damage

**Problem.** A damaged log object was found only by a restore. Each snapshot read every shared part three times: twice on the donor, for its
digest and its verification, and once from the bucket. Archiving stopped for a listing of the whole bucket every ten minutes. One frame from a clock
that was a day ahead silenced the alert for a day, and one snapshot from a donor whose clock was behind made pruning delete all older ones.
Each has a test that fails on 7024824. Only the chosen options were built.

| question | options | choice |
|---|---|---|
| Which objects an audit reads | All; those whose ETag changed; those modified since the last audit. | The last. A directory has no ETag, and a day has 50,000 chunks whose tags would need storing. One time in the generation, by the store's own clock, suffices. |
| Damage that changes no listing | Never; a byte budget; a rotation. | A rotation by the name's hash, over 30 days. A budget would read a small backup whole at every audit, and a large one never. The last 16 MiB of log are always read. |
| A damaged chunk | Delete it; write a marker object; name it in the generation. | Name it. Deleting would turn a faulty read into a loss, and 7024824 would parse a marker beside it as a chunk. |
| Repair | A new snapshot, or the frames from a node. | The frames, which keep every target restorable. A snapshot is the last resort. |
| Knowing that a donor's file is unchanged | Its digest; name and size; name, size and modification time on the same donor. | The last. File numbers are reused after a crash, and repairs write in place. Any mismatch falls back to the digest. |
| A snapshot's age | This process's clock; the monotonic clock; the donors' and the store's. | The lesser of the last two, since a single backup has no monotonic history. Each gap counts for at most two intervals, which bounds a jump of all clocks. |
| A frame's time in the future | Clamp it to now, or ignore it. | Ignore it. Clamping would call a backup current while it catches up. |

The periodic audit still lists every part, at one request for 1,000. The whole log is listed at the start and after each snapshot, where pruning needs it.

## 64 shards

    go test ./internal/tools/backup -run '^$' -bench FollowFleet -benchtime 1x

One process on 8 cores archives 64 synthetic logs of 40,000 payments/s, about 600 MB/s, over TLS to a directory, for 20 s. In four runs it kept up with 6.1
to 7.5 cores, which include the donors' work, and 4.9 GB. Reports were at most 4.2 to 6.3 s behind. Auditing that log took another 0.9 core. Compression is
about half of the profile. Snapshots of large shards and a real bucket were not part of it.

## Rebuilds

After a donor's failure the receiver went to the next donor, whose files differ, and deleted what it had. It now waits for as long as the transfer has
taken, so a dead donor at most doubles the lost time, and records its donor for its own restart. Resuming still hashes the received files on both nodes.

The first fix for the spooled log demanded an extra sixteenth of the snapshot before any transfer. That was a mistake: a shard whose disks are 95% full
could then never be rebuilt, although it accepts no writes and spools nothing. The sixteenth now only decides whether the old storage stays. The room is checked
again as the spool grows, and a new session empties the spool.

## Verdicts and listings

A tester (a model) put old objects into an archive tier for one audit. The generation then named them as damaged, and every later restore refused
them although they were readable again. Another bucket listed its keys in the order of their hashes, and the log looked full of gaps to a restore.

| question | options | choice |
|---|---|---|
| A stored finding | Record only checksum failures; read all named objects before each restore; read those that the plan needs. | The last. Old generations do not say why they name an object, and after a month in an archive tier they name all of them. The plan starts without exclusions, and is made again after each object that it fails to read. |
| A listing's start key | Keep it and sort the result; list everything; list by prefixes. | Prefixes. A server with another order may apply the start key in that order and omit chunks. At most ten decimal prefixes cover the log after the newest snapshot, so the periodic audit still skips the older log. |
| Keys of other tools | Parse what looks like a name, as `Sscanf` did; match whole names. | Whole names. `000009.json.part` counted as the newest generation, which refused a restore to the end; a copy of a part in a subdirectory hid the part; and pruning deleted unknown files. |

The first version of the prefix filter broke listings of the root directory, which two tests of a full location use.
