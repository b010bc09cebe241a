# The executor's cache misses

**Problem.** Capacity seemed to have fallen by 6 to 8% with splits, accounts and fair shares, and accounts had 0.60 of the capacity of plain balances. **The fall did not recur, and none of three changes gained anything measurable.** They are removed again.

All capacities are in 1,000 payments/s, from alternating runs on an idle 32-core machine, whose processors waited for the host for less than 1 s a run:

```sh
CASCADE_DEV_ROLE=read_write bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 --experiment capacity -- ARGUMENTS
```

## The fall did not recur

The suspicion came from [two pairs of runs](where-the-time-goes.md#after-splits-accounts-and-fair-shares). These four pairs have `--duration 6s --check-interval 200`, and a profile of the primary for 3 s in each.

| | capacity | executing (s) | routing a call (s) |
|---|---|---|---|
| 379ef473, without those features | 381, 418, 420, 438 | 3.02, 3.08, 3.11, 3.29 | 0.47, 0.40, 0.46, 0.47 |
| e13cca2d with the memtable's [overflow index](memtable-overflow.md) | 427, 428, 442, 427 | 3.16, 3.13, 3.14, 3.30 | 0.54, 0.56, 0.40, 0.51 |

One build varies by more than the suspected fall. Of the three suspects, two cannot limit the capacity, because they run on the connections' goroutines while the executor's one goroutine is always busy:
admission takes at most 0.6% of the primary's time, and the counting for `top` is one load of a pointer. The check of ownership is below 1% of the executor's time.

## Where the executor's time goes

At capacity a plain payment takes about 2.4 µs there, of which 1.5 are in the command. That command alone, with a warm cache, takes 0.35 µs (`BenchmarkExecuteTransfer`, on a busy machine). So the guess was cache misses.
The virtual machines have no performance counters. These are timer samples of a primary on two busy cores, with three voters and 300,000 accounts.

| share of the executor's time (%) | plain | accounts | accounts, after the first two changes below |
|---|---|---|---|
| Loading ahead (`warmCache`) | 11 | 9 | 16 |
| Reading three keys from the overlay | 16 | 13 | 10 |
| Adding the writes to it | 16 | 15 | 14 |
| Decoding both balances | 3 | 7 | 7 |
| Encoding and writing both, with lines and pages | 8 | 21 | 25 |
| The payment's record | 8 | 5 | 5 |
| The reply | 9 | 6 | 6 |
| The fence and the deadline, with a reading of the clock | 8 | 6 | 4 |

No line had more than 6%. The largest were first accesses: to a slot for a page's key, to an overlay's record, and to two lines of the call that `warmCache` does not load.

## What was tried

Each row adds one commit to the row above. The runs have `--duration 4s --warmup 1s --check-interval 1000 [--ledger]`.

| commit | plain | accounts |
|---|---|---|
| None | 434, 476, 442 | 278, 322, 320 |
| "Prefetch each request's memory while the earlier ones execute" | | 313, 294, 303 |
| "Index the overlay's reserved keys once their slots are prefetched" | | 303, 289, 321 |
| "Pack a payment's id once for both of its lines, and format a page's key without calls" | 462, 458, 472 | 313, 302, 319 |

The first replaces the loads for a whole group by prefetch instructions in three stages, one to three requests ahead. It covers the whole call, the overlay's records, and the ends of the three buffers that a payment appends to.
The lines that had missed became cheap, and the prefetch instructions then took 8%. The plain median rose by 4%, within the range of the unchanged build, and that with accounts did not rise. That does not pay for more assembly.

A prefetch waits for its page table walk, and the Go heap has pages of 4 KiB here. That would explain the result, and is unproven. These runs had no profile, so another limit close to the executor's is not excluded either:
the primary sent 425 to 466 MB/s with plain balances, and 465 to 544 with accounts.

Not tried: huge pages for the calls and the overlay, one reading of the clock for each group (about 2%), and a profile-guided build.
