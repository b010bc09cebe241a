# A restore kept channels to a shard that it left out

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** One shard's archive ended after a split of another, and the split's source ended before it. The default restore exited 0, and so did `reconcile --repair`.
  The balances added up to 230 in place of 0, and a retry was credited twice.
- **Cause:** The restore took its shards from the sources' archives, and `reconcile` visited pairs of existing shards. Nothing looked at the shards that the stored ends name.
- **Fix:** `reconcile.CheckPeers` requires the other shard of every end. The restore, the export and `reconcile` call it. A restore now stages every node before it installs any, so a refusal leaves the directories free for the time that it names.
- **Rejected:** Refusing from the catalogs alone. They show an omitted shard only if it has an archive, and not whether anyone has paid it. Cutting the other shards back by itself would drop archived payments without being asked.
  A refusal without an override would make every backup of a cluster that 0.5.0 has restored in this way unusable, hence `--accept-missing-shards`.
- **Second find:** A tester of this fix was advised a time that the restore then refused. The window of a single snapshot ended before it began, because its donor was current as of an earlier heartbeat. It now includes that time (`TestLastTimeOfSingleSnapshotIsATarget`). If another shard's first snapshot is later still, there is no common time. The command therefore plans the time before it names it, and otherwise advises GTIDs.
- **Cost:** The refusal comes after the log's replay. Hosts that are restored one by one learn of it only on the host of the affected shard.
- **Test:** `TestRestoreRefusesChannelToOmittedShard`. The tester's script now stops at the refusal; the test follows its advice, and checks the balances.
