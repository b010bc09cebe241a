# Who may read a channel's journal

In release 0.5.0 the controller did all I/O of `cascade reconcile`. It read journals for the audit and for the list of half payments, and sent their entries to the end that had lost them.
Its certificate could therefore read every payment between shards and invent any credit, although docs/security.md said otherwise. Only the chosen option was built.

| option | outcome |
|---|---|
| Serve journals only for stopped channels | The audit of a healthy channel reads the entries in transit, so `reconcile` would fail under load. It prevents no forgery on a stopped one. |
| Nodes sign the batches that the controller passes on | Ends forgery, but the controller still reads them. |
| Give the controller each entry's hash and amount | The audit stays paged. Every amount leaks, and a 64-bit hash without a secret confirms a guessed payment. |
| The source's primary does everything, and pushes repairs | One rule for callers, but a voter's key could then debit another shard's accounts, by a reversed credit. |
| The source's primary audits, and the loser fetches its own repair | Chosen. A controller only chooses a range of genuine entries, and a repair applies only what continues its end. |

The list of half payments still passes through the controller, since it needs only an operator's account. The node that has the journal reads both ends itself, and serves a range only if `Cut.MayHaveLost` holds.
After a repair nothing stored says which range was lost. Remembering it would need a format version, and the journal can expire as soon as the ends agree, which had already lost a late repair's list.
So the command lists before it repairs.

An audit was a series of requests of 5 s each, and is now one whose duration grows with the loss. A fixed longer timeout would also delay the failover from a silent primary.
The controller doubles the timeout, for as long as that primary answers a read.

The first version found an heir's ancestors through the routes' `Source`, which a split deletes when it ends. With TLS, no heir could then fetch its repair.
All tests of heirs ran without TLS, where every caller passes. A tester, which is a model, found it within minutes. The slot map now gives the ancestors, and `TestRepairPassesMovedAccountsAfterAnImposedFork` runs with TLS.

## Costs

- The two primaries must reach each other. Without that link the channel could not reopen either.
- `reconcile` fails between a controller or primary of 0.5.0 and one of 0.6.0.
- `--repair` audits twice, and reads the lost range once more. That was not timed.
- A voter's key can read the journals of its shard's channels on the other end, and those of its ancestors. It already had the former on its own disk.
