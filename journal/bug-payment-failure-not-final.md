# Some failed payments could pay later

**Found by** a tester and a reviewer (models). A retry paid after an `EXECABORT` at the reply limit, after a `payment_key` of another type was deleted,
and once an id was no longer in the future. `code=EXECUTED` could describe an aborted payment.

**Cause.** Only the failures that `TRANSFER` itself expected stored a decline, and `EXEC` judged by the text of a reply.

**Fix.** After a rollback, `abortPayments` reads the stored state of each leg, and declines one unless one is refused already. An occupied key's decline is an element.
Where the format version lacks a status, the key gets a digest, which every build refuses as `EXPIRED`.

**No fix** exists for `DISKFULL`: a final refusal of any number of keys needs space for each. It remains a refusal of one attempt, like `OOM`.
Before format version 3 a shard has no sessions or fences, because the builds that may still lead it cannot read them.

**Tests.** `finality_test.go` and `testdata/final_aborts.txt` in `internal/serving/command`. The tester's script passes.

**Cost.** Format version 4 has the status `futureid`. Once any key was declined as occupied, each new payment tests a bit of a filter.

Another tester (a model) found that `EXECABORT` could say "final for this payment_key" of a leg whose neighbor had the decline. It now names that leg (`TestAbortNamesTheLegThatHasTheDecline`).
