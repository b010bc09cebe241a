# Two measurements deposed a healthy primary

The second fsync of each commit changed the simulator's timing, and two existing scenarios failed. A developer, which is a model, traced them.

- **Cause:** When the timeout shortened, the primary counted against it a silence during which it had hardly sent pings, and asked for a failover.
  And the first milliseconds of a burst counted as slowness in full, because the average of processor time had not yet risen.
- **Fix:** The silence starts again when the timeout shortens. Slow time is discounted afterwards if the overload shows within 50 ms.
- **Test:** `TestFollowersThatAnswerPingsCauseNoFailover` and `TestBurstDeposesNoPrimary`, unchanged.
- **Cost:** None measured.
