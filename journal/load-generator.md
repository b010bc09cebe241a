# Measuring without flattering the result

## Open loop

A closed loop stops sending during a failover, so a 400 ms gap would count as a few late payments instead of
16,000. The generator fixes each payment's send time in advance and counts latency from it. Payments that fail,
or that an overloaded run never sends, are late. Batches in flight are bounded; beyond the bound, payments wait
in the schedule, which costs no memory and still counts.

`time.Sleep` can wake a millisecond late, a fifth of the latency target. The first pacer slept coarsely and then
used `nanosleep`. Its unit tests passed because they replace the sleep with a fake clock, and the first real open
loop hung: `time.Until` of a zero time saturates, and subtracting the coarse margin overflowed it to 292 years.
The pacer now shares the link emulation's timerfd sleep, and a test runs it against a real cluster.

## Checking 24 million payments in constant memory

| Option | Memory for an hour at 100,000/s |
|---|---|
| Keep each payment and token | over 50 GB |
| Keep tokens only, derive payments from a seed | 2.9 GB |
| Derive payments, and sum a hash of (index, token) | 8 bytes |

The last is used. The check reads each record, compares its fields with the derived payment, and sums the same
hash over the stored GTIDs. The price is that a moved GTID is detected without naming the payment. Payments
whose outcome stayed unknown are re-sent before the check, or one could commit while balances are read.
`TestCheckOnRealCluster` deletes a payment, alters a balance, and re-executes a payment at another GTID with the
balances restored; each must be rejected.

`rand.Zipf` refuses exponents below 1, and YCSB's generator is exact only for the first two ranks, so
destinations use rejection-inversion, tested against the exact distribution.

## Gaps

A fixed threshold would miss a 10 ms switchover, so the gap at each change of epoch is always kept. The first
replies of a new primary can be duplicates that carry the old epoch's tokens, so that gap is the longest one
that ended within the last 100 ms, not the one just before the first new token.

The p99 during re-parents is compared within one run, payment by payment: those that overlap a re-parent
against those that do not, leaving out the seconds around a failover. Two separate runs would differ by more
than the 10% that is being tested.
