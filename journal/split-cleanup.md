# Freeing the other side's data after a split

**Problem.** Both sides of a split hold all of its data. Storage is ordered by hash, so it cannot drop a range of slots, and replicas must keep equal checksums.

| option | result |
|---|---|
| Delete values, and let payment records expire | Frees nothing without `payment_retention`, and otherwise takes a whole period. Records are nearly all of a shard. |
| A slot filter in packing and in the checksum | Not built. It writes no log, but a pointer does not hold its key's slot, a digest has no key, and the checksum subtracts dead records by sums that would each need the filter. |
| Deletions found by `ScanKeys` | Not built. It follows each pointer, so 8.7 billion records cost as many random reads. |
| **Deletions found by a sequential scan** | Chosen. Values come from their own family in hash order, and records file by file, so each file is packed soon after the scan has passed it. |

The deletions are ordinary writes, so replicas, snapshots, backups and `verify` needed no change. The price is the log: a key and two bytes for each record.
By calculation, half of 8.7 billion records with keys of 50 bytes are 226 GB of log, and take 24 hours at the highest pace. No such shard was run.

- **No reads in the transaction.** Nothing writes a foreign key, so what the scan has seen still holds. The transaction only checks that its log excludes each slot, and that its epoch is the scan's:
  after a forced failover another collection may have the same id. Each check has a mutant.
- **A record may be deleted twice,** by its user or an earlier primary and then again. Storage's model tests already cover that, and a lookup would be a random read for each record.
- **The first plan stored a sequence as the position in the records.** A flush writes its records in hash order, and replicas flush at different frames, so no position is valid on another node.
  A new primary scans from the start instead, which is cheap for packed files. The position in the values depends only on hashes, and is stored.
- **Memos.** An outbox entry has no memo; the sender reads it from the payment's record. So a cleanup first waits for the entries that its channels had at its start. A stopped channel therefore delays it.
  A credit that `cascade reconcile --repair` replays later for a payer that has moved has no memo, as after a `DEL` of its record.

## Deletions in hash order stall a shard

The first version deleted keys as the scans found them. It passed every test, and then stalled a benchmark for 14.7 s. The first suspect was the disk that all nodes shared, and the first idea a slower pace.

| one run each: 40,000 payments/s, three voters a shard | late on a disk | late on tmpfs | longest wait (ms) |
|---|---|---|---|
| No cleanup | 0 | 0 | 34; 19 |
| A step every 25 ms | 0 | 0 | 44; 29 |
| A step every 5 ms | 3.1% | 11.4% | 342; 2,802 |

The stall on tmpfs excluded the disk, and those two runs took almost twice the processor time. A memtable's index uses linear probing in hash order, which its flush and its cursors rely on.
Keys from a narrow range of hashes all have their home in a few slots, and form one cluster that every insertion walks. A slower pace only makes the cluster shorter.

Both scans then took blocks of about eight neighbours, in bit-reversed order, so any prefix of the deletions covered all hashes evenly. A record file was first indexed by a sequential read.

| three alternating runs of 35 s on tmpfs, a step every 5 ms | late (%) | longest wait (ms) | processor time (s) |
|---|---|---|---|
| Hash order | 0, 13.3, 10.5 | 50, 7,275, 5,341 | 499, 456, 580 |
| Bit-reversed blocks | 0, 0, 0 | 16, 15, 18 | 329, 330, 318 |

Those runs did not record when the cleanup ended. A client that wrote each key of a `SCAN` still met the same cluster. The memtable now [bounds its probes](memtable-overflow.md), and the scans are sequential again.
The bit-reversed form is the commit "Spread a cleanup's deletions over all hashes". It read each record file twice, the second time in random blocks.
