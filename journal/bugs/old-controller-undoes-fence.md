# An old controller undid the fence of a forced failover

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A new controller fenced an old voter whose cluster file named only the old controllers. When those returned, they made it adopt the old store again, and it streamed the lost branch (3 of 3 runs).
- **Cause:** The fence left only the new store's identity on the disk. That says nothing of its age, so the voter looked like one that an abandoned recovery had fenced.
  Any fence also overwrote the epoch that a voter had recorded when it fenced itself, so a forced failover from the old store could choose the same generation again.
- **Fix:** The node keeps the failover's epoch through every change of its store, until it boots from a record of that generation or a later one. It refuses an earlier record, and controllers leave it alone.
- **Test:** `TestOldStoreTakesNoFencedVoterBack` fails without the fix. In the tester's script the voter now stays fenced.
- **Cost:** One more field in the state file. To return such a voter to the old history, force a failover there or empty its disk.

## A second fence erased the first failover

Another tester (a model) stopped the controllers right after a second forced failover had fenced the survivors. The original voters then booted, reached two of them, elected a primary, and lost 199 of 199 payments.
A fence erases the node's origin, which was all that it reported of a failover that it had joined. The node now keeps that origin's epoch (`TestSurvivorThatIsFencedAgainStaysWitness`), and the script loses nothing.

The same tester found that a recovery without the store omitted the warning of a missed failover, if only the errant source's own origin showed it. It now counts the nodes' origins
(`TestRecoveryWithoutStoreWarnsOfFailoverThatOnlySourceKnows`). Both tests fail without the fix, which costs one more field in the state file.
