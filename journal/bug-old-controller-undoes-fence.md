# An old controller undid the fence of a forced failover

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A new controller fenced an old voter whose cluster file named only the old controllers. When those returned, they made it adopt the old store again, and it streamed the lost branch (3 of 3 runs).
- **Cause:** The fence left only the new store's identity on the disk. That says nothing of its age, so the voter looked like one that an abandoned recovery had fenced.
  Any fence also overwrote the epoch that a voter had recorded when it fenced itself, so a forced failover from the old store could choose the same generation again.
- **Fix:** The node keeps the failover's epoch through every change of its store, until it boots from a record of that generation or a later one. It refuses an earlier record, and controllers leave it alone.
- **Test:** `TestOldStoreTakesNoFencedVoterBack` fails without the fix. In the tester's script the voter now stays fenced.
- **Cost:** One more field in the state file. To return such a voter to the old history, force a failover there or empty its disk.
