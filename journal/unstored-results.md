# Requests whose result is not stored

Testers, which are models, found six ways in which a retry changed a pipeline's order or never ended. Each layer had guessed from flags and error codes whether a retry gets the first reply.
The rule now is: a stored reply is final, and a request whose result may be unstored is numbered, or blocks the later writes of its sender.

| Result | What keeps the order | Where |
|---|---|---|
| A repeatable write that changes nothing, such as `NOHOLD` | The gateway numbers it. | `Call.MayHaveUnstoredResult`, `frontend.Request.Describe` |
| A lack of space, memory or a readable disk | It cannot be stored, so the later writes are refused too. | `Stream.RecordRejection`, `routing/refusal.go` |
| A refusal by a channel, the clock or an import | The first blocks the later writes until its reply has arrived. Further ones are numbered. | `routing/refusal.go`, `runNumbered` |
| A redirect to another shard | The rest of the burst gets the same redirect. | `router.checkSlot` |
| `EXECABORT index=N` | It is the transaction's result, whatever the inner code. | `errorcode.Classify` |
| `pending` | It is provisional, so a retry asks the payment's record. | `replayNumbered` |

## Options for a refusal by a channel

Many clients share a stream, and a channel can stay stopped for hours. Only the last option was built; the costs of the others are counted, not measured.

- **Block the stream at each refusal.** A pipeline with k refused payments needs k round trips, and sends its rest k times. One stopped channel would stall all payments of the shard.
- **Number every payment.** That adds two element writes to the hot path, for a refusal that is rare.
- **Store the refusal only if the request happens to be numbered.** This was the first suggestion. But a payment before another payment has no number, and that is the usual case.
- **Block once, then number for 10 s after each refusal.** The healthy path is unchanged. In `TestRefusedHoldsHoldUpNoWriteOfSharedStream`, 20 requests with 10 refusals cost 19 repetitions, all in one round.

The node blocks only a sender that has announced `CLIENT CAPA numbering`. A gateway or Go client of 0.5.0 would otherwise pay the first option's cost, so it keeps its old behavior until it is upgraded.
A session's numbers must rise in the order of sending, so the sender returns the numbers of the refused requests before it numbers the others.
A number that may have been used [cannot be returned](bugs/renumbering-skips-writes-at-failover.md), so the payments before it stay without one.

## Wrong first guesses

- The node already refused the writes behind a rejection on a resumable stream, with `TRYAGAIN`. Extending that to stock clients would not do: libraries repeat `TRYAGAIN` silently, before the application repeats the `UNCERTAIN`. Those writes get `UNAVAILABLE`.
- Refusing only what would write is too little. A `DEL` behind a refused `SET` writes nothing, and the retry of the `SET` then outlives it.
- The gateway's `Batch` ends after a pause of 250 ms, and a rejection can take 1 s. A rejection therefore extends to the following batches, until its reply has been delivered.

## What remains

A failed read at first held up no write, so that one oversized read failed no payment of other callers on its connection. [It does now](bugs/write-overtakes-failed-read.md).
A library that re-sends `RELEASE` and `HOLD` on a new connection makes two new requests. Storing `NOHOLD` would prevent that, but also the documented later `HOLD`.
