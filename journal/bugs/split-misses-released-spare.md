# A split was refused for spare nodes that were free

- **Found by:** a model, in the code, after one failure of `TestSplitIgnoresCanceledSplitInStoreOfOtherGroup` on two starved cores.
- **Symptom:** `cascade split-shard` said that too few spare nodes were free, just after a status had counted all as free.
- **Cause:** The plan polled only the spare nodes that had no assignment at their last poll. One that a canceled split had released since then counted as taken until the
  controller's next round, while another controller's status could already show it. No log of the failure was kept and 12 runs did not repeat it, so that this caused it is an inference.
- **Fix:** The plan skips only the assigned members of a shard.
- **Cost:** One more poll of each spare node that has an assignment and no shard.
- **Test:** `TestSplitSeesSpareThatWasReleasedSinceItsLastPoll`.
