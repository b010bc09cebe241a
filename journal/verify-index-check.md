# Checking the index in `verify`

A lookup reaches a payment through a run's key bounds, its filter, a bucket, and a pointer with a hash, an address and a size.
The checksum covered none of these, so [a replica could hide a payment](bugs/verify-skips-index.md) and match its primary.

| option | result |
|---|---|
| Look up each record | Not built. It needs a random read for each payment, which is why the checksum scans files. |
| Add the index to the checksum | Not built. Addresses and filters differ between replicas, and stored backups and 0.5.0 nodes could no longer be compared. |
| Compare each replica's index with its own data | Chosen. |

The scan makes three passes:

1. Each run. Every entry must be in its bucket, in order, and pass the filter. An entry with a key must be within the bounds. The pass notes the run's range of addresses.
2. Each record file. A live record adds hashes of its address, size, key hash and key time to one sum. A run that a lookup of its key consults must have its address in range, which checks the bounds of pointers although they have no key.
3. The merged entries. Each pointer adds the same hashes to a second sum, which must equal the first.

An expired record has no key left. Up to the last such record of a file, the sums leave out the key's hash, and the comparison between replicas covers it.
The cache of values is not checked. It holds no payment.

For 1,000,000 payments of 170 bytes in memory, on three busy cores, in three alternating runs that each took the best of seven:

| | time (ms) | checksum |
|---|---|---|
| before | 137, 168, 156 | `b98b1a6a...` |
| after | 325, 338, 310 | the same |

That is still about 500 MB of records a second. It was not measured on a disk, where the runs are read twice.
