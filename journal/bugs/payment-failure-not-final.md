# Some failed payments could pay later

**Found by** a tester and a reviewer (models). A retry paid after an `EXECABORT` at the reply limit, after a `payment_key` of another type was deleted,
and once an id was no longer in the future. `code=EXECUTED` could describe an aborted payment.

**Cause.** Only the failures that `TRANSFER` itself expected stored a decline, and `EXEC` judged by the text of a reply.

**Fix.** After a rollback, `abortPayments` reads the stored state of each leg, and declines one unless one is refused already. An occupied key's decline is an element.
Where the format version lacks a status, the key gets a digest, which every build refuses as `EXPIRED`.

**No fix** exists for `DISKFULL`: a final refusal of any number of keys needs space for each. It remains a refusal of one attempt, like `OOM`.
A prototype stored the smallest decline, a digest, for each payment on a full disk. On disks of 100 MiB, 454,500 of them used up the reserve in 10 s. From then on `DISKFULL` was again not final,
and deletions, the way out, were refused for 5 to 10 s after the load had ended. A larger disk only delays that. It would also decline for good the credit or refund of a payment between shards, which applications retry until there is space.
No encoding helps. With `b` free bits a shard has 2^b states, and more than `b` payment keys have more subsets than that. Two different sets of refused keys then leave the same state, so
either a refused key can pay, or one that was never sent is declined for good. A filter, or a horizon on time-ordered ids, chooses the second, and strands the money of payments between shards.
The retry that pays does so once, and says so.
One part is fixed: an attempt that the primary still holds for a [departed client](departed-client-write.md) no longer pays after its retry got `DISKFULL` (`TestAbandonedPaymentDoesNotPayAfterItsRetryGotDiskFull`).
Before format version 3 a shard has no sessions or fences, because the builds that may still lead it cannot read them.

**Tests.** `finality_test.go` and `testdata/final_aborts.txt` in `internal/serving/command`. The tester's script passes.

**Cost.** Format version 4 has the status `futureid`. Once any key was declined as occupied, each new payment tests a bit of a filter.

Another tester (a model) found that `EXECABORT` could say "final for this payment_key" of a leg whose neighbor had the decline. It now names that leg (`TestAbortNamesTheLegThatHasTheDecline`).

**Closed.** The proof above stands, so the fault was in the reply: `DISKFULL` looked like an outcome. A write's `DISKFULL`, `OOM` and `IOERR` are now `UNCERTAIN cause=...` (`TestFullDiskGivesPaymentNoOutcome`). A stream after `CASCADE.RESUME` keeps the old codes, because a gateway of the last release would repeat an `UNCERTAIN` until its timeout; the sender rewrites them for its caller.
