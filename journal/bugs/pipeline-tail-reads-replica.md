# The tail of a go-redis pipeline missed its redirected write

- **Found by:** a tester (a model), [by reading](forwarded-after-redirect.md). A developer (a model) showed it on real processes.
- **Symptom:** With `ReadOnly: true`, a pipeline of one `SET` and 150 `GET`s returned the previous value without an error, in 41 of 305 runs across seven switchovers. It had 300 KB, on a link of 25 Mbit/s. Without switchovers none of 322 did.
- **Cause:** go-redis sends `READONLY` to the primary too, and repeats only the commands that got `MOVED`. The former primary redirected the first part of the pipeline, and answered the later parts as a replica.
- **Fix:** For 5 s after a write of go-redis, which is its default timeout for writing a pipeline, a node that has redirected that connection answers none of its reads of keys as a replica. The same load then gave no stale value in 298 runs.
  Other libraries send a pipeline's reads to replicas anyway, or send no `READONLY` to a primary. A client that handles `MOVED` itself knows that its write was not executed.
- **Wrong guess:** Pipelines of 45 KB never showed it, and those of 135 KB rarely. The library's buffer for pipelines has 128 KiB, not the 32 KiB of single commands.
- **A gap of the fix:** A tester (a model) got 8 stale values in 1,118 pipelines with `DisableIdentity` and no password. One of the three ways to recognize the library did not apply the rule (`TestReadOfUnnamedGoRedisDoesNotPassRefusedWrite`, seen to fail). With it, none of 816 was stale. A client that is [not recognized](watch-reports-false-success.md) stays exposed.
- **Cost:** Those reads go to the primary.
- **Open:** A pipeline that takes over 5 s to arrive is not covered. Nor is a `SCAN` in its tail, which has no slot for a `MOVED` (`TestScanOfGoRedisDoesNotPassRefusedWriteOfEarlierBurst`, an expected failure). Neither was shown on real processes.
- **Test:** `TestReadOfGoRedisDoesNotPassRefusedWriteOfEarlierBurst`, seen to fail without the fix.

**Closed.** The timer and the library's name are gone. Once a node has refused or redirected any write of a connection, it answers none of that connection's reads as a replica, for as long as the connection lasts. `SCAN` gets `STALE` (`TestReplicaAnswersNoReadAfterRefusedWrite`). The cost is that a pooled connection to a former primary sends its reads to the new one until the library replaces it.
