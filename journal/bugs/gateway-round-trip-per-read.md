# The gateway allowed one commit at a time once payments alternated with token reads or statements

**Found by** a tester, which is a model. A go-redis pipeline of 4,000 pairs of a payment and a `STATEMENT` timed out after 20 s. With valkey-go, 3,000 payments/s and 3,000 token reads/s had a median of over 5 s.

**Cause.** A write waits for an earlier read whose reply is not recorded, and that read waits for the previous write's commit. Only plain short reads were recorded.

**Fix.** `READAFTER` of a short read, `BALANCE AT`, and a `STATEMENT` of up to 50 lines are recorded too. In one run on a busy machine, the pipeline took 0.7 s, and the median was 8 ms.
Through four failovers, each of 66,900 statements and token reads saw the payment before it and not the one after it.

**Test.** `TestPaymentsBetweenShortReadsCostNoRoundTripEach`.

**Cost.** Such a read is a write of its reply if a write follows it. If that reply exceeds 64 KiB and is lost, the retry gets `EXECUTED`.

**Open.** Other range reads, such as `ZRANK`, have no bound on their work, so they still cost a round trip each (`TestWritesBetweenRangeReadsCostNoRoundTripEach`).
