# One missing object rolled a split's new shard back to its fork

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** Without its generation object, a restore of everything took the shard as of its fork, lacked 100 of 100 archived payments, and exited 0. `backup list` omitted the shard.
- **Cause:** "No generation object" counted as "never archived".
- **Fix:** That needs the absence of generations, snapshots and log. Otherwise the shard is planned like any other, which refuses. A restore as of the fork prints a warning, and `backup list` finds shards by their snapshots too.
- **Limit:** A copy of the location that lacks every object of the shard looks like one that never had any. Only the warning shows it.
- **Test:** `TestChildIsRestoredFromItsSourceOnlyIfNothingOfItIsArchived`.
