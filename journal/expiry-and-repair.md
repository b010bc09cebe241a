# Digests, expiry and the repair of storage

## Problems

- Deleting 5 million payments freed nothing. Deletions waited in shallow runs for later writes, and a record file was removed only when all of it was dead.
- A deleted payment could execute again, and nothing expired payments. At the peak rate a 2 TB disk fills in three days.
- Any damage stopped the engine, and the node quarantined its log with its storage. One flipped bit on each voter, then `verify`, left no voter with a vote.
- A rebuild needed room for two copies.

## Where the digest lives

Only the last option was built. The others' sizes are computed.

| option | bytes per expired payment | why not |
|---|---|---|
| A write for each expired payment | 19 | Doubles the transactions in the steady state, and each costs every replica a random read. |
| A fingerprint in every pointer, so that expiry only removes files | 19 | Adds 8 bytes to each 17-byte pointer that compaction moves, and a SHA-256 to each flushed payment, even without retention. Existing pointers have no fingerprint, so they would need a second mechanism. |
| Move live records to a new file and rewrite their pointers | 19 | A file's pointers are in every leaf of the tree, so each collection rewrites the whole tree. |
| **Pack the record file and keep its addresses** | 31 measured | Costs 12 bytes more, and one more read for a packed record. The path of a payment is unchanged, and files of the first release expire in the same way. |

With 20,000 payments (3.92 MB), deleting all leaves 0.41 MB, deleting every second 2.16 MB, and expiring all 0.61 MB.

The horizon is a sequence, not a time: records of the first release have no time, primaries' clocks disagree, and "only once archived" is a sequence.

A wrong first guess was to find a file's dead records by a lookup for each. One deletion in each file would then cost a random read for every
expired payment. Compaction now lists the addresses in the catalog. The lookups remain only for garbage of the first release.

## Repair

Replicas flush and compact at different moments, so their files differ, and only a record has the same bytes everywhere. Its pointer gives its hash and size, and the
pointer's run gives the sequence at which that version was current. The first rule for accepting a copy, that it matches either the stored
checksum or the stored bytes, would have failed for a lost sector, so the sequence replaced it.

Correcting one bit of a run's bucket from its CRC was rejected: a bucket has about 10,000 bits, so about one in 400,000 larger damages would be "corrected" into a wrong balance.

### Runs

A damaged run first cost a snapshot: 3.7 hours at 2 TB, and for ever if each replica had one.

| option | bytes moved | why not |
|---|---|---|
| Copy the bucket's hash range from another replica | 64 keys at a leaf; at the root of 2 TB, 600,000 keys or 100 MB (computed) | Designed, not built. It is easy for balances. But a lost pointer leaves a record that nothing points to, which breaks the checksum's sum and the count of garbage. Finding its address takes a scan of all record files, and a packed fingerprint has no hash to search for. |
| **One stripe of parity at the end of each file** | none; one file is read | Costs 1.6% of an 8 MB run, and covers only 64 KiB of damage in a file. It needs no protocol and no healthy replica, and covers summaries and packed files too. |

The XOR of all stripes gives the wrong bits but not their stripe, so the repair tries each position against the damaged part's checksum. That is two or three trials for a bucket, not
10,000. Pebble's tables have no parity, and still need a snapshot.

## Deletions in a large tree

Deletions moved down the tree once they were 1/32 of its entries: 270 million at 2 TB, whose digests would first take 5 GB.

| option | why not |
|---|---|
| Move them down whenever the disk is low | Not built. Hashes are uniform, so any number of deletions rewrites all 170 GB of runs. |
| Mark each record dead at the flush | Not built. It takes two reads for each deletion within the flush, and leaves pointers to dropped records, which the last release cannot read. |
| **Pack a deleted record like an expired one** | A pointer to a fingerprint is already valid. A flush looks up at most 256 of its deletions, to estimate which files to pack. The pointer and the fingerprint, 30 bytes, stay until the old rule removes them. |

## A full disk

A flush that failed with `ENOSPC` stopped the engine, and the node learned of it at the next `Apply`. Exiting at once would leave every voter down until an operator
both freed space and restarted them. Retrying the flush needs an undo for each of its steps, and does not cover Pebble's manifest. The engine's file system now repeats
the failed `create` or `write` instead, which covers all of them. A dev cluster on a tmpfs that was full for 50 s kept all five voters, where 7024824 lost its primary at the next write.

## Deleted elements

After 200,000 fields of a hash were deleted, each `HGETALL` stepped over all their tombstones. Merging adjacent tombstones at `Apply` would need a Pebble read for each deletion,
and a forced compaction does not help before the flush. A scan already knows that a gap is empty, so it now reports it, and the engine covers it with a range deletion.

## Colliding keys

XXH3 collides at will: a 32-byte key that starts with the first word of its secret multiplies its second word by zero. Results were right, but a lookup read
every colliding record, and a compaction read them pairwise. A secret seed would have to be the same on all replicas, for `SCAN` cursors, and would need all
existing data rewritten. The engine instead refuses the 65th key of a hash, and a compaction reads each record once.

## Saving the durable state

| layout | fsyncs in sequence | time, on a busy machine |
|---|---|---|
| Two files, reopened and synced in turn | 2 | 0.87 ms |
| Two files synced at once | 1 | Not built: one power loss can tear both. |
| **Two pairs of slots in one open file** | 1 | 0.31 ms |
