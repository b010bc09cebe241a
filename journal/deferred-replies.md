# Replies that wait for another shard

## Problem

A payment between shards is answered once its credit has committed, or after 1 s. RESP replies are ordered, and the gateway, the Go client and a forwarding node put
many callers on one connection. Reading `routing` before the server existed showed three consequences:

- Every payment within a slot would wait for the credits ahead of it, so its latency would double with no fault at all.
- One dead destination would delay all of a gateway's clients of the source shard by 1 s.
- After 250 ms of silence a stream takes its primary for stalled and stops sending, and a write's lease is 500 ms.

## Options

None but the last was built, so the costs below are derived and not measured.

| option | cost |
|---|---|
| A stream for each pair of shards | 64 x 64 streams for each gateway, each with a standby connection to five voters. A client's pipeline would lose its order. |
| Wait at most 20 ms in order, then repeat on a second stream that waits 1 s | Local payments still wait for credits. Each failover of any shard stalls every stream by 20 ms, and two dead destinations share the second stream. |
| Reply `pending` at once, and poll on a second connection | A second request for 80% of all payments, which the primary must parse and look up. |
| **A provisional reply in order, and the final one as a push** | About 70 more bytes for each payment, and no further request. |

## Decision

The push. A provisional reply means that the request has committed, so the request leaves the stream's queue, and all rules about order, leases and silence stay as they were.
`routing` does not know about payments: it completes the request with the final reply, or else with the provisional one. The gateway needed no change.

- **A final reply must not queue behind later requests.** The first plan used `Output.QueueReplies`, which appends behind the newest unanswered request. On a busy connection there always is one, so each
  final reply would have waited for one more commit. It now goes straight to the send queue, held back only until its own provisional reply is there.
- **Only a stored result may replace `pending`.** After a failover the stream repeats the payment. If that repetition got `NOPERM` or `DISKFULL`, passing it on would deny a debit that has committed.
- **A stopped channel must not be `UNCERTAIN` on a stream.** A stream retries that code in order, which would have blocked all payments of the shard behind one channel. It has a code of its own, as `DISKFULL` has.
- **A canceled request can now have committed.** The forwarder redirected every canceled request that was not `UNCERTAIN`, so at its timeout it answered a debited payment with `MOVED`.
  A review of the callers of `Cancel` found that after the first commit. It now redirects only a request that was certainly not executed.
- **The Go client returns no pending receipt without an error.** Existing programs take a nil error for a paid payment. `Transfer` repeats the request until its context ends, and then returns `ErrPending`.

A client that pipelines on one plain connection, as valkey-go does, still waits in order. That is why a channel that has been stuck for 1 s answers `pending` at once.
