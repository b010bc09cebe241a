# Errant frames of a needed voter became history

A reviewer, which is a model, found this in the journal.

- **How it showed:** Another program appends well-formed frames to a stopped voter's log. A failover needs that voter, no log contradicts it, and the frames commit.
- **Cause:** The dead primary might have acknowledged them with this voter, so they had to be kept.
- **Wrong guess:** That only a signature of the primary could tell them apart. Other nodes cannot tell, but the voter can: it needs to know only whether it acknowledged them.
- **Fix:** The write of the sync point, which precedes every acknowledgement, also records the node's own end of the log (D6). Before a vote, the node discards what a start found beyond it.
  That is as safe as a power loss before the sync. A voter whose storage has applied such frames does not vote.
- **Rejected:** Discarding at the start. A running primary then never sees the frames, and the audit would take those that share its GTIDs for committed.
- **Regression:** A tester, which is a model, restored a snapshot from the middle of a sync. It held an acknowledged frame without its seal, so it passed every mark, and the voter
  then discarded that frame. Marks are now compared with the sealed part of the log (`TestSnapshotFromMiddleOfSyncIsRefused`).
- **Upgrade:** An earlier release appends without sealing. It also drops the state's unknown field `seals_log` before it appends, which voids the seal. So no format version is needed.
- **Tests:** `TestErrantFramesOfNeededVoterAreNotAdopted`, `TestVoterWithErrantStorageDoesNotVote`, `TestFramesOfEarlierReleaseAreKept`, and two mutants.
- **Limits:** Someone who forges the seal too is outside the fault model. The simulator's other scenarios, and most random faults, do forge it, so that F3 and T4 stay as tested as before.
  A forced failover keeps unsealed frames, because it has chosen its source by them.
- **Cost:** 24 bytes more in an existing write. A voter that was killed during a sync may truncate before its first vote.
