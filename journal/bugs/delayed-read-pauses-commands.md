# A read that waited for large writes paused all other commands

- **Found by:** a tester (a model), first in a recorded check. It is one cause of [the gateway's errors beside large writes](queued-large-writes-uncertain.md).
- **Symptom:** Beside eight writers of 4 MiB, one `GET` of 3 MiB made the `GET` of one byte take 2 to 4 s. Through the gateway, reads, increments and payments failed, without a fault.
- **Cause:** The read waited in the executor's second queue, but counted towards the 4 MiB at which the class of data commands pauses. Only the large writes themselves were exempt. The gateway's probe is in that class too.
- **Fix:** The executor reports each group that it queues behind a large write, a background request or their pacing. Up to 32 MiB of those do not count. The limit keeps a storm of large reads in its sockets, as before.
- **Rejected:** Exempting the whole second queue. Every bulk load goes through it, and would lose its back pressure.
- **Result:** In the tester's two variants, 4 and 126 gateway errors became none, and the slowest small `GET` went from 2.1 s to under 0.2 s.
- **Cost:** Up to 32 MiB more of `client_buffer_size` in use for each class. Beyond that amount of waiting requests, the class pauses as before.
- **Tests:** `TestReadsPassReadsThatWaitForLargeWrite`, seen to fail without the fix, and `TestReadsThatWaitForLargeWriteHoldBoundedMemory`, seen to fail without the limit.
- **Still open:** Another tester (a model) exceeded the limit with 16 readers of 3 MiB beside four writers of 4 MiB, and 3 of 6 small `GET`s through the gateway failed, in one run.
  `TestReadPassesManyReadsThatWaitForLargeWrite` shows the pause on a node, and is expected to fail.
