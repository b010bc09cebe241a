# A refunded ATOMIC answered EXECUTED in the other RESP version

**Found by** a tester, which is a model. The payee's shard refused a leg, and the retry from a library with the other RESP version got `EXECUTED`, which the Go client reports as a write that was made.

**Cause.** The stored reply of an `ATOMIC` with legs on other shards is a provisional success. The check of its protocol version came before the legs were read.

**Fix.** Such a retry reads the legs first, and gets the decline, `pending` or `code=EXPIRED`. It gets `EXECUTED` only once every leg is credited.

**Test.** `TestRetryInOtherProtocolVersionShowsOutcomeOfLegs`, which the mutant `state-provisional-reply` fails.

**Cost.** None.
