# Direct ioredis got `UNCERTAIN` at a switchover

**Found by** a tester, which is a model: 8 to 48 errors for each client in 4 of 4 runs, and none with 8207e64.

**Cause.** When a topology reply omits the former primary, ioredis half-closes that connection and reads on. Since [the fix for departed clients](departed-client-write.md), the FIN canceled its forwarded writes.

**Fix.** The forwarded requests of ioredis continue after a FIN if none can overwrite another write: reads, increments and `TRANSFER`. The tester's script then gave no error.

**Rejected.** Awaiting every write that has been sent. The cancellation raises the fence, which keeps a killed client's `SET` from overwriting a later one. A forwarded `SET` therefore still gets `UNCERTAIN`.

**Test.** `TestHalfCloseOfIORedisCancelsOnlyForwardedOverwrites`, seen to fail without the fix.

**Cost.** An increment or payment of a killed ioredis client can execute for up to 1.75 s after it was forwarded.
