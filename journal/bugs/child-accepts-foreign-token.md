# A split's new shard accepted a token of another cluster

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** `READAFTER` with such a token returned a balance without that payment, if the other cluster's random epoch was the higher one.
- **Cause:** Every token of the source above the fork counted as the fork.
- **Fix:** A token whose epoch stems from another origin of the same generation is not translated, so the ordinary check refuses it.
- **Test:** `TestTokenOfAnotherClusterIsNotTakenForTheFork`.
- **Cost:** None.
- **Later generations:** Such a foreign token looks like one from a forced failover of the source, of which the child's log knows nothing. The routes have the source's epoch, so the child now answers `STALE`
  unless that has the token's origin (`TestLaterGenerationOfAnotherClusterIsNotTakenForTheFork`). That costs the source's newest tokens a `STALE` at the child until its routes show the forced failover.
- **Limit:** The routes do not show the generations between the fork and the source's present one. Refusing those would refuse a client's valid token until its next write, so they still count as the fork.
