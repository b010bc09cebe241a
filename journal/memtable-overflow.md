# Writes in hash order

**Problem.** A memtable's index is a hash table with linear probing, whose home slots are in hash order. A flush and a `SCAN` therefore read it in order without a sort.
But keys from a narrow range of hashes all have their home in a few slots, and form one cluster that every insertion walks. `SCAN` returns such ranges, so a client that wrote each key of a scan stalled its shard.
The [cleanup after a split](split-cleanup.md#deletions-in-hash-order-stall-a-shard) found that.

| option | result |
|---|---|
| Spread the writes before they are sent | Built for the cleanup, and removed again. It does nothing for a client. |
| A seeded home slot | Not built. A flush could sort, but each `SCAN` call and each refill of the cache would read the whole active memtable. |
| Extendible hashing | Not built. It adds a dependent load to each payment's reads, and a narrow range makes the directory as large as for the whole shard. |
| Robin Hood or quadratic probing | Not built. All keys with one home still share one probe sequence. |
| **At most 256 probes, then an ordered overflow index** | Chosen. It is a B-tree by hash, and replaces the map that held crafted keys with equal hashes. |

- **Payments take no lock.** Even hashes overflow too, rarely, near the highest load of 3/4. A flag alone would then send every later miss to the tree. A bitmap of 2 KiB has a bit for each used prefix of 14 bits.
- **A key never moves between the two.** So a lookup needs no protocol with the growth of the index. A copy to the larger index may take more than 256 probes, and then raises the limit for lookups, but not for new keys.
- **A cursor's batch ends after 64 keys of the tree.** Its width otherwise follows the size of the table, and each `SCAN` call of that client would have collected all keys that it had written.
- **The tree's keys count as 32 bytes each** towards the memtable's size, because they are on the Go heap.

A miss used to probe each memtable twice, once to find the key and once to count collisions. One probe now does both.

## Measurements

Three alternating runs of `go test ./internal/disk/storage -run '^$' -bench WriteOrder` on one core of a busy machine, with 200,000 keys:

| time for each key (µs) | unbounded probes | overflow index |
|---|---|---|
| The first tenth of a scan | 117, 129, 292 | 0.84, 0.86, 1.14 |
| Even hashes | 0.28, 0.29, 0.35 | 0.27, 0.29, 0.43 |

A client then scanned a million keys on three voters, and wrote each page of 1,000 before it read the next. The first 300,000 took 20.2 s before and 2.8 s after, and the slowest page 339 and 14 ms, in one run each on four cores.
The [capacity for payments](executor-cache-misses.md#the-fall-did-not-recur) did not fall, but that comparison includes other changes.

With sequential scans, one split of a million keys at 10,000 payments/s on those cores had no late payment in the 20 s that followed it, as with the bit-reversed ones. It was not repeated at 40,000/s.
