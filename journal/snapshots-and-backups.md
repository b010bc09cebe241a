# Snapshots and backups

## Problem

A replica beyond every retained log needs a copy of up to 2 TB while the shard keeps writing. One snapshot must suffice,
survive the death of either end, and use at least 80% of the link or the disk (T6). A backup needs the same bytes, plus
the log without gaps, and must never hold a write that a failover discards. So both use one donor protocol.

Figures are from dev clusters (3 voters, 2 relays) on a 32-core machine that other work kept at a load of 20 to 130.
Distant links are emulated: 140 ms and 0.1% loss, where a loss delays the stream but shrinks no congestion window. Real
TCP on such a link will do worse unless it uses BBR; that was not measured.

## Converging

| option | verdict |
|---|---|
| Copy the files, then catch up | The parent may have purged the log by then, and the rebuild loops. |
| The donor keeps its log until the copy ends | Its disk grows for as long as the slowest receiver takes. |
| Spool the log to the receiver meanwhile (chosen) | The donor keeps only what is not yet spooled, and gives up beyond 4 GiB. |

The spool is outside the bandwidth budget. As one of many streams inside it, it could fall behind for ever.

## Resuming

A session does not outlive its donor, and file names mean nothing across donors. Instead of saving progress, a receiver
asks the current donor for the SHA-256 of whatever it already has. That one mechanism covers a restarted receiver, holes
left by a power loss and a new donor, and it makes backups incremental. Two replicas lay out their files differently, so
after a donor's death the transfer in practice starts again: 665 MB were current 12 s after the start, death included.

The first version moved whole files. That suited 8 MB tables. With files of many gigabytes, one stream would finish the
largest alone, and its digest would outlast the request timeout, so the unit became a part of at most 64 MiB.

## Streams

Three alternating runs each, about 600 MB in 2 to 8 MB files, over the distant link, with a budget of 210 MB/s and no load:

| streams | MB/s |
|---|---|
| 8 | 118 to 127 |
| 16 | 158 to 160 |
| 32 (chosen) | 165 to 167 |

The limiter serves waiters in order, so 32 streams would leave a replica that catches up from the log a small fraction of
the budget. A donor's streams therefore wait one at a time. This was reasoned, not measured.

## Results

A wiped relay under 10,000 payments/s, 430 to 580 MB, three runs each. The rate is the snapshot's size over the time from
the manifest's arrival to the session's end.

| limit | MB/s | share | process start to current |
|---|---|---|---|
| Budget of 210 MB/s, nearby | 205 to 206 | 97% | 3.0 to 3.7 s |
| Distant link of 50 MB/s, which also carries about 2 MB/s of log | 44.2 to 44.6 | 88% | 15 to 18 s |
| Budget of 210 MB/s, distant | 156 to 162 | 74% | 7.3 to 8.2 s |
| The disk, without load or budget (`go test ./internal/snapshot -run xxx -bench Fetch`) | 2,065 to 2,129 | 92% or more of writing the files directly | |

The third row misses the target. Its transfers last only 3 s, which include the round trips to connect, to read the last
log and to end the session; a larger snapshot was not tried. A distant node also spends 3 s asking the other nodes for the
log before it starts. The benchmark's first baseline wrote one file at a time, and the transfer "beat the disk" fourfold.

A voter that is killed or loses power at 40,000 payments/s has booted 0.2 to 0.4 s after its start, and is current after
0.7 to 1.1 s (six runs).

## Backups

- **Generations**, not one log for each shard. After a forced failover the archive may hold transactions that the shard
  lost, and sequences repeat. A generation ends only when every donor says that it cannot continue; one that is merely down
  is waited for.
- **Restoring inside a frame** rebuilds that frame with fewer transactions, and so with another hash. That is one reason
  why a restore demands a new cluster id.
- **A time target** must be refused if the archive may lack earlier writes, but an idle shard has no frames to tell by. The
  generation therefore records when its donor was current.
- **minio-go** is the S3 library. Its packages allocate about 0.3 MB at start in every process.

One run each, with the earlier Pebble-only engine and a directory: a snapshot of 718 MB took 2.8 s and stored 427 MB of new
objects, because compaction had rewritten the rest since the previous one. Restoring it took 2.5 s, and restoring the older
snapshot with 358,000 transactions of log 7.8 s. Both gave the checksum that `cascade verify` had reported for the live shard.

The first end-to-end restore found two bugs that no unit test had. Store recovery names its source by incarnation, and a
restored node had none until it booted, so no primary was ever elected; a restore now assigns one. And a distant relay never
began its snapshot: each probe of its planned parent took longer than the retry interval, which starved the search for another.

## A successful backup must be restorable

SHA-256 proved only that the repository had the donor's bytes. With one flipped byte on the donor, backups succeeded,
restores failed, and retention deleted the last good snapshot. Shared parts were trusted without looking.

| question | options | choice |
|---|---|---|
| Who checks storage's checksums | The backup process, or the donor. | The donor: the backup process would need a disk as large as the shard. A rebuild checks its own copy. |
| When | Before, during or after the upload. | After. Damage persists, so only that order covers a bit that flips in between. It costs a second read at the transfer's rate. |
| Shared parts | Check the listing, or read them. | Read them at each snapshot; a listing misses a flipped bit. Between snapshots, list every ten minutes. |
| Resuming a restore | A journal of finished parts, or hashing what is on disk. | Hashing, after dropping the page cache. A journal would be wrong after a failed fsync. |
| Telling the primary what is archived | The store, a frame in the log, or a report to every node. | A report. The store may be down, and a frame would let a backup's certificate write to the log. A node without one asks the voters. |

Only the chosen options were built.
