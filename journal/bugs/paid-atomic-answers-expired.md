# The retry of a paid ATOMIC answers EXPIRED once a leg's record is gone (open)

**Found by** a reviewer, which is a model, in the manual. It needs a retry within the 10 minutes of a request id, after a `DEL` of a leg or its expiry. The reply is true, since it says that an earlier attempt may have paid, but the request id should give `ok`.

**Cause.** The stored reply of an `ATOMIC` with legs on other shards is provisional, and only the legs' records say whether they were refunded.

**Not fixed.** These designs were considered, and none was built.

| Option | Why not |
|---|---|
| The settlement rewrites the stored reply | No entry or record names the request id, and a plain credit is settled without reading anything. |
| A permanent mark for each refund, whose absence means paid | A record that is deleted while it is pending leaves the refund without its debit's GTID. A refunded request would then answer `ok`, which is worse. |
| No such record expires or can be deleted for 10 minutes | It breaks the documented `DEL`, and retentions below that. |

**Test.** `TestRetryOfPaidAtomicOutlastsRecordOfLeg` is an expected failure.
