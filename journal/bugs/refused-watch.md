# A refused WATCH aborted a later transaction

A tester, which is a model, showed this on real processes.

- **Cause:** The session registered the keys before the refusal.
- **Fix:** If every `WATCH` was refused, the next burst drops the keys. The gateway is not fixed.
- **Test:** `TestRefusedWatchEnds`. The original reproduction now holds on direct connections.
- **Cost:** One allocation for each watched transaction. Speed was not measured.
