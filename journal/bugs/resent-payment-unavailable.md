# The gateway answered UNAVAILABLE to the re-send of a committed payment

Found by a tester (a model). A gateway was killed before its reply and restarted while the shard was silent. redis-py re-sent the payment,
and its one call ended with `UNAVAILABLE the request was not executed`. With accounts, the `AUTH` of the new connection got `CLUSTERDOWN`.

**Cause.** The replay guard keeps no record of an idempotent write, because repeating it is harmless. But a refusal describes one attempt, and the application takes it for the whole call.
A reset during an outage, or a re-send to another gateway, has the same effect without a restart.

**Fix.** An idempotent write of a library that re-sends by itself never gets `UNAVAILABLE` from the gateway, but `UNCERTAIN`. So do credentials that no node has checked.
Two designs were rejected unbuilt. A minute of `UNCERTAIN` after each start misses the cases without a restart. A record of each payment misses the other gateway.

**Cost.** Such a library no longer learns that a first attempt was not executed. The action is the same: re-send it unchanged. No library repeats an `AUTH` by itself after `UNCERTAIN`.

**Second fix.** A reviewer (a model) noted that a library which hides its name, or connects directly, still got `UNAVAILABLE`. Any pooled connection can carry a re-send, so no idempotent write of a stock client gets it now,
from a gateway or a node. `TRYAGAIN` must keep its code, which libraries retry, so its text and that of `OOM` and `IOERR` now speak of this attempt. `resentpayment_test.go` of package `server` fails without that.

**Third fix.** A tester (a model) got `UNAVAILABLE` from the `COMMAND` with which the asyncio `RedisCluster` reconnects, in 3 of 3 runs. The commands of a handshake now get `UNCERTAIN` too (`TestHandshakeReportsNoRequestAsUnexecuted`).

**Test.** `TestResentPaymentIsNotReportedAsUnexecuted` and `TestUncheckedCredentialsReportNoRequestAsUnexecuted`, both seen to fail without the fix. The tester's script now gets `UNCERTAIN` in 3 of 3 calls.
