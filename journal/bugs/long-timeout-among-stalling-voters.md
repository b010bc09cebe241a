# Brief stalls of all voters made a failover take 300 ms

- **Found by:** a model, in the [simulator](../failover-timeouts.md#no-healthy-successor), on release 0.5.0.
- **Symptom:** If each voter was stopped for 40 ms in every 200, a failure of the primary stopped writes for over 300 ms.
- **Cause:** A primary that had lost 12% of its time to stalls got the long timeout, because stalls that follow each other without a heartbeat have no bound. The share of the time was only a proxy for that.
- **Fix:** Such a primary gets 75 ms, and 300 only if it has had a stall of over 50 ms in the last 10 s. Two stalls without a tick between them count as one.
- **Test:** `TestFailureAmongStarvedVotersCostsNoLongTimeout`. `TestStarvedVotersDoNotElectInALoop` passes unchanged.
- **Cost:** The first longer stall may cause an election. Frequent stalls of over 50 ms, and a bulk load, still mean 300 ms.
