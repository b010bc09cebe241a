# A split's new shard accepted a token of another cluster

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** `READAFTER` with such a token returned a balance without that payment, if the other cluster's random epoch was the higher one.
- **Cause:** Every token of the source above the fork counted as the fork.
- **Fix:** A token whose epoch stems from another origin of the same generation is not translated, so the ordinary check refuses it.
- **Test:** `TestTokenOfAnotherClusterIsNotTakenForTheFork`.
- **Cost:** None.
- **Limit:** A foreign token of a later generation looks like one from a forced failover of the source, of which the child knows nothing.
