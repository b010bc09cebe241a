# The cost of a payment with a fee, and of a refund

**Problem.** One channel finished about 3,700 payments with a fee leg a second, against a target of 20,000, and 40,000 refunds a second made the payments beside them late.
On 16 shards with a fifth of such payments, the executor's goroutine was the limit even without any payment between shards.

**Method.** Two shards of three voters ran with their generator on four cores of a shared machine, whose load average was 40 to 280. The data was in memory.
The generator sent open-loop payments between accounts on four connections, with a memo of 100 bytes, one fee account, and 500 plain payments a second beside them.
Wall times on that machine vary severalfold, so the profiles and the counts decided.

## Where the time went

At 6,000 payments with a fee a second the source's executor used 3.1 of 5 s, and refused 30% of them.

| Cause | Share of the executor | Change |
|---|---|---|
| The arguments of an `ATOMIC` counted as cost, so six of them made a group expensive. The deferred queue runs one such group a millisecond. | 54% ran from that queue | Legs count as payments. |
| Lookups of elements, 10 for each group in the settlements alone. Most found nothing, and so went through five B-trees and Pebble. | 51% | The primary caches its groups, and knows which rare kinds of element do not exist. |
| The first reply looked up the state of each leg twice, although its transaction had just debited it. | 29%, mostly part of the above | It uses the route of that transaction. |
| 14 writes of elements for each group went into the overlay's B-tree, with an allocation each. | then 20% | The overlay hashes elements, and sorts a kind only for an iteration. |
| 75 allocations for each group. | then 14% | 22. A benchmark of the source's transactions alone went from 23 to 14-15 µs, beside 2.4-2.9 for a plain payment. |
| A group's id was a hash, so its elements were scattered. | not measured alone | The ids of an epoch ascend. |
| Each receipt read all unsettled rejections from storage. | 82% on the destination, at 40,000 refunds/s | It keeps them in memory. That primary went from 20-24 to 9 µs a refund. |
| A settlement took 512 steps, which are 128 groups, for each commit. | none: it waited | 1,024 steps. Settlements also overlap now. |

A payment with a fee wrote about 3,850 bytes to the logs of its three shards, and a plain one 705. Each promised credit carried all legs in full, in both journals.
They are now differences from the entry's own fields, which saves 850 bytes.

## Result

Three alternating runs of 8 s each. The new build also has the changes to the executor's queues and to deliveries of the same day.

| Load | Median before (ms) | After | Source's primary before (µs a payment) | After |
|---|---|---|---|---|
| Fee, 3,000/s | 65, 67, 210 | 18, 22, 25 | 381, 415, 411 | 268, 307, 269 |
| Fee, 12,000/s | 13,700, 6,800, 11,400; 0, 30 and 20% refused | 144, 218, 195; none refused | 389, 238, 329 | 120, 125, 118 |
| Refunds, 20,000/s | 96, 24, 35 | 15, 20, 23 | 55, 59, 59 | 49, 55, 47 |
| Fee within the shard, 10,000/s | 8, 7, 726 | 5, 6, 6 | 123, 131, 133 | 108, 119, 111 |

**Neither target is shown on these cores.** Offered 20,000 payments with a fee a second, the four cores completed 15,500, while the executor was busy for 42% of the time.
They completed 40,000 refunds a second at a median of 33 ms, with 30% of the plain payments beside them late. On separate machines one channel completed all of 40,000 refunds a second, at a median of 25 ms. Payments with a fee have not been run alone there.

A small `ATOMIC` had run at [55 to 60%](write-contract.md) of the rate of `MULTI`. In two runs of that benchmark, at a load average of 400, one with a `TRANSFER` made 45,000 and 53,000 a second against 52,000 and 57,000.
One with two and an `HSET` made 20,000 and 27,000 against 28,000 and 39,000. In the profiles of payments with a fee, the lookup of the new request id in Pebble took 4 to 12 µs, which `MULTI` does not need.

## What did not help

- **Path hints for the B-trees,** one for each kind of element, changed nothing measurable. The time was in allocations and cache misses, not in comparisons.
- **Indexing a transaction's own elements only before a read of one** helped, but the hashed overlay made it needless.
- **A cache that held a group for 16,384 transactions** was enough here. The profiles of 64 overloaded shards showed groups being read from storage again, so it is now bounded by their number.
- **Wrong guess:** that a hot fee account would cost. It is one key in the overlay, and no profile showed it. What limits a single one is its shard, which gets two entries for each fee: 64 shards at their peak would send it a million a second.

## Commits before the reply

A plain payment and a refund take three commits in a row, and a payment with a fee five. None was removed.

| Option | Commits | Why not |
|---|---|---|
| A lone remote leg decides for its group, without a promise | 3 | It needs the fee account on the payer's shard, which the many-shard run has for 1 in 64. Every repair would have to restore a group that can still be refunded. |
| Ask for the promises by a read, before the debit | 3, after one round trip | The later requests of the connection would wait for another shard. |
| Ask by a read while the debit commits, and keep the entries as a fallback | about 4 | It adds two messages and a transaction for each leg, and processor time is the limit. This is the one to try next: a promise that its group no longer awaits is already void. |
| Remember the promise of a hot fee account | 5, with fewer entries | A payment that follows the reply to a freeze must be declined. |
| Reply before the last settlement | 4 | A read after `ok` showed `pending` in release 0.5.0. |
