# A leg was credited twice after an imposed fork

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A forced failover imposed a fork while an `ATOMIC` of a moved payer awaited its release. The source's survivor had crashed before its storage first flushed. The merchant got the amount twice, and `reconcile` exited 0.
- **Cause:** The commands take the history from storage, and extend it to the present epoch. A recovery shows as a step between two epochs, and an empty history has none. The source told its child that all its channels agreed, and the child released the inherited group again.
- **Fix:** Every log starts in generation 0, so an empty history counts as one that begins there. A history that is merely behind errs only towards a recovery.
  Taking the history from the log would be exact, but needs a new call from the executor into the node. Waiting for storage would lengthen failovers.
- **Test:** `TestHeirWaitsForASourceWhoseStorageHasAppliedNothing`, and the mutant `empty-history-hides-recovery`.
- **Cost:** A child of a child, whose storage has applied nothing, waits for a receipt on each new channel.
