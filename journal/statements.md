# Statements

An application's own statement, a sorted set beside the payments, cost about 350 bytes a payment with a short memo, never expired, and had no running balance.
The requirements were: no write by the application, expiry with the payments, a page whose cost does not grow with the account, and at least 0.8 of the capacity of plain balances.
A split deletes the other side's slots, so each stored byte must belong to the slot of its account. A payee in another slot therefore needs its own copy of the memo, in every design.

## Options

| Option | Verdict |
|---|---|
| An ordered index in Pebble | Not built. Each line needs a deletion when it expires, while records expire by whole files. |
| One record for all lines of a frame | Not built. It belongs to no slot. |
| Links: each payment's record names the previous payment of both accounts | Estimated below. A page is 100 disk reads, each of which needs the one before. `BALANCE AT` needs a second structure, and a `DEL` or an old id cuts the chain. |
| An index with one record for each line | Built, as a tail of 0 bytes. |
| An index whose newest lines stay in the account's value, until they fill a page | Chosen, with a tail of 64 bytes. |

A record that expires by time has that time in its key, so a page cannot be found by its number alone. A skip list would need the account to hold a pointer for each level, or a write to read an old page.
In a binomial tree the account holds one time for each set bit of its page count, and a page holds one on average. Each reference points to an older page, so expiry only cuts off leaves.

Bytes are those of the write sets of 40,000 payments with a 100-byte memo and a UUIDv7, plus 29 for each stored record. Capacity is the pipelined run within a slot, in three alternating runs of 4 s on an idle machine of 32 cores.

| | log, within a slot / between slots | disk | records | account | capacity (1,000/s) |
|---|---|---|---|---|---|
| Plain balances | 219 / 214 | 206 / 203 | 1 | 17 | 436, 476, 451 |
| Links, estimated | about 390 | about 270 | 1 | about 70 | |
| Tail of 0 | 462 / 651 | 455 / 675 | 3 / 4 | 43 | 234, 237, 252 |
| **Tail of 64** | 417 / 590 | 325 / 520 | 1.67 / 2.40 | 67 | 263, 271, 279 |
| Tail of 160 | 494 / 665 | 287 / 500 | 1.28 / 2.19 | 118 | 278, 296, 300 |

A tail of 160 is 8% faster with a million accounts. But the cache's sets have 239 bytes, so it holds little more than half as many accounts, and the log grows by a fifth.
Plain balances ran at 427, 466 and 461 before the change.

## The capacity target is missed

The ratio is 0.60, against a target of 0.8. The egress was about the same in all runs, so the first guess was the one disk that five logs share. On tmpfs the figures were the same: 446, 452 and 432 against 239, 262 and 278.
A profile then showed the executor's goroutine 99% busy. About a third of its time is for accounts: 0.9 s of 3.95 s encode lines, pages and the account, 0.3 s decode it, and the larger writes cost the rest in the overlay and the frame.
The cache was also still growing, at half a core. Links would write about as many bytes on that goroutine. Reaching 0.8 needs the lines built elsewhere, such as by each replica when it applies a payment's record. That was not tried.
The capacity with accounts is still more than six times a shard's peak of 40,000 a second.

Later runs, on another such machine and with a warm-up of 1 s, gave 278, 322 and 320 against 434, 476 and 442: ratios of 0.64, 0.68 and 0.72. Only the memtable's probes had changed, so that is not counted as a gain.
[Three changes to the executor](executor-cache-misses.md#what-was-tried) left it there. A ratio of 0.8 allows accounts a quarter more time than a plain payment, and they take 40 to 55% more, of which no single line is a large part.

## Cold pages

A page of 50 reads about 20 stored pages and 50 records, with two disk reads each. Read one after another, which is also what links would have to do with their 50, they miss the target.
The command therefore announces the keys that it knows, and the first slow read starts the others on 16 goroutines. A warm page starts none.

| Files evicted before each request; busy machine, alternating runs | median (ms) | p99 (ms) |
|---|---|---|
| One read after another | 20.3, 27.4 | 36.5, 73.0 |
| Announced | 11.5, 9.6 | 25.0, 19.7 |
| Announced, on an idle machine | 8.4, 8.3, 9.0 | 12.1, 10.7, 11.6 |

A page from the middle of 500,000 lines adds the descent, up to 18 pages that depend on each other, and has a p99 of 15 to 16 ms there. A cursor could carry that path, but would then be wrong after a forced failover. It is a number.

## Times

A line's time may not decrease, or `BALANCE AT` could not search. Taking the maximum alone would fix every touched account a year ahead after one wrong clock. So a lead of more than a minute is given up: the account notes the step,
and its earlier lines count as no later than that. Only the last step is kept.

An answer of `BALANCE AT` must not change, so it needs a promise that no later line gets an earlier time. The [committed time](holds.md) is that promise, on every replica. The primary commits it early for a request that waits.
