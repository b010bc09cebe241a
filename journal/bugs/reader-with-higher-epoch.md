# A reader's epoch was trusted without bound

A reviewer, which is a model, left two leads. Both showed in the simulator.

- **Cause:** Only a primary of a node's promised epoch or later could declare it errant, so errant frames of a higher epoch were repaired only if the
  reader made the primary skip past that epoch. Any reader could do that with any epoch, up to the last of the generation.
- **Fix:** A primary that is confirmed after the request proves that no later epoch had begun, so such a log is errant. The promise of a node that is no voter counts only within 4,096 epochs.
- **Test:** `TestErrantReaderWithHigherEpochIsRebuilt` and `TestReaderCannotUseUpEpochs`, each with a mutant.
- **Cost:** None. A log of a later generation or of another origin is still kept, and its node serves nothing.
