# An export held writes that a forced failover had lost

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** An export across a forced failover exited 0, with 300 lost payments and a wrong total.
- **Cause:** It compared only the sequences of its tokens, so a shorter new history passed for read. Its scan could also have read lost writes that its feed had not.
- **Fix:** Every committed token, and one more after the cut, must have the generation of the shard's first.
- **Cost:** An export across a recovery that lost nothing fails too.
- **Test:** `TestExportFailsFromForcedFailoverUntilRepair`.
