# A controller's certificate read and forged payments

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** Two requests to a healthy primary returned any payment between shards with its memo, and credited 100 from a shard that did not exist. `reconcile` passed afterwards.
- **Cause:** The routes of `reconcile` fell to the default caller, the controller, and took a repair's entries from the request.
- **Fix and cost:** [Journals pass only between primaries](../journal-access.md). `reconcile` also fails for an end without a peer.
- **Test:** `TestControllerNeitherReadsNorInventsPayments`, `TestOnlyLostRangesMayBeListed`.
