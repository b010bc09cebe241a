# After a pause of a node, a large write's re-send overtook its hang-up

- **Found by:** a tester (a model), with all nodes paused for 3 s beside direct go-redis.
- **Symptom:** An `APPEND` of 100,000 bytes applied twice on one primary, without an error, in 3 of 5 runs. Writes of up to 90,000 bytes never did.
- **Cause, inferred:** The request fills the node's receive buffer, so the client's FIN waits behind it. The re-send on an idle pooled connection is then taken for a new write. The gateway already refused such input, and the node did not.
- **Fix:** The node uses the gateway's rule. After a pause of 1.75 s, the plain writes of an input above 1 KiB get `UNCERTAIN`, until a request starts a later burst. That applies only to libraries that re-send.
- **Result:** At 100,000 bytes the tester's script gave 3 and 2 duplicates before the fix, and none in two runs after it. At 150,000 bytes neither build had one. The script depends on chance.
- **Cost:** Those writes fail although they had no effect. In those runs `UNCERTAIN` rose from 220 and 209 to 368 and 292.
- **A regression:** At first only plain writes were refused. A tester (a model) showed that the payments after a refused deposit then ran, and were finally declined, in 4 of 4 pipelines.
  The later writes of that input now get `UNCERTAIN` too (`TestPaymentDoesNotPassDepositThatIsRefusedAfterPause`, seen to fail without that). As with any refusal, that does not reach a part of the pipeline that starts a later burst.
  With a timeout, the refused deposit also left a record. That refused it in the re-send, whose payments were then declined. A refused write now leaves none, unless it has taken an earlier attempt's or has a `WATCH`
  (`TestPipelineThatIsRefusedAfterPauseExecutesWholeIfSentAgain`, seen to fail without that).
- **Test:** `TestLargePlainWriteIsRefusedAfterPause`, seen to fail without the fix.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
