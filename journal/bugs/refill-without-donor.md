# A refill has no donor after all nodes restart

- **Found by:** a tester (a model), by reading. A developer (a model) showed it on real processes.
- **Symptom:** All nodes restart, one of three voters stays down, and another cannot open its storage. If every other node has applied frames beyond that voter's log, the shard waits for the first.
- **Cause:** A restarted node donates only once it has matched a primary's log, or if the receiver's log covers its storage. No primary is elected without the receiver's vote.
- **Rejected:** letting a donor offer any storage that it has sealed itself. The receiver could check nothing, and would vote with the copy. Two voters would then agree on frames that an earlier release left
  unchecked, or on the branch of an old voter that has missed a forced failover, where an election otherwise compares two independent logs.
- **Fix:** Every node now saves [the commit that it has verified](unnoticed-rollback.md), which answers both objections. An earlier release drops that field. The receiver sends its origin,
  and the donor must have the same one, and a verified commit since then in its log. Storage beyond that commit, whose save trails by up to 1 s, must be sealed.
- **Test:** `TestRestartedNodeDonatesToVoterWithShorterLog`, which also has ten donors that must refuse. On real processes the shard had no primary after 25 s before the fix, and has one after 0.9 s with it.
- **Cost:** One more header in each request of a refill. A donor without that evidence still refuses: its disk is a copy, or it last followed a primary under an earlier release.

## A donor whose last flush precedes the receiver's log

- **Found by:** another tester (a model), on real processes, in 3 of 3 runs.
- **Symptom:** A voter is rebuilt, so its log starts late. Within the 30 s of a flush all nodes crash, its donor stays down, and it restarts with damaged storage. The shard waits, and loses nothing.
- **Cause:** A restarted node applies nothing until a primary verifies it, so it exports its last flush. `validateRefillCheckpoint` rejects storage from before the log's base.
- **Rejected, by reading:** The donor could apply its log up to its verified commit, but a forced failover would then find more logs errant. Or the receiver could join the spooled log and its own,
  which must keep the seal and the incarnation. Either changes what a voter votes with. Taking the receiver's base for committed, without the donor's verified commit, fails if damage has removed the first segments.
- **Fix:** The donor serves its log up to the receiver's base, if its saved verified commit covers that. The receiver first asks whether the donor has that position, with its hash. After the transfer it applies
  the spooled frames to the staged storage up to exactly that position, and installs the storage as before. Neither node's log changes, and the receiver's own chain hash proves the frames.
- **Tests:** `TestRefillAcceptsDonorWhoseFlushPrecedesItsLog`, and the others of `unflusheddonor_test.go`. On real processes, the tester's script had no write for 45 s before the fix, and has one after about 1.5 s with it.
- **Cost:** Only in this case, one more request, and applying up to two memtables of log before the installation.

## Still open: a donor without a saved commit in the receiver's log

A donor whose storage is outside the receiver's log refuses if it has no verified commit, or if that precedes the log. The latter takes a crash within the second by which the save trails.
Nothing then shows that the frames are committed, so the shard waits for a further voter. `TestRefillAcceptsDonorWhoseSavedCommitPrecedesItsLog` is expected to fail.

## Ending

The [seal](../sealed-commit.md) now has the verified commit, so it no longer trails by a second (`TestRefillAcceptsDonorBySealedCommit`).
