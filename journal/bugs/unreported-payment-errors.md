# Two failures of payments are not reported as documented

A tester (a model) saw each once, and a developer (a model) repeated both on real processes. Neither moves money. Both are open: no fix was tried, for lack of time.

## The feed omits the decline of an occupied key

- **Symptom:** A `TRANSFER` whose `payment_key` holds a string is finally declined with `WRONGTYPE`, but no line of the feed lists it in `payments`.
- **Cause:** The feed decodes payments from their records in the log. This decline cannot store a record under that key, so the log lacks its accounts and amount. A fix would change the log's format.
- **Test:** `TestFeedListsDeclineOfOccupiedPaymentKey`, which is expected to fail.

## `TransferAtomic` names no invalid leg

- **Symptom:** With an amount of 0 in one leg, the error describes the amount, but is no `*LegError`.
- **Cause:** The client takes the index only from `EXECABORT index=...`. An invalid command is refused before the transaction executes, and its error has no index.
- **Test:** `TestTransferAtomicNamesInvalidLeg`, which is expected to fail.

## Ending

Both are fixed. The log's format did not have to change: the element that marks the occupied key had an empty value, which now holds the record, and earlier builds test only its presence.
`TransferAtomic` sends `ATOMIC`, whose refusals have an index. `TestFeedListsDeclineOfOccupiedPaymentKey` and `TestAtomicOnEveryRoute` pass.
