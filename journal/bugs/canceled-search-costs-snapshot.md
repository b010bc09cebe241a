# A re-parent cost a snapshot, although every voter had the log

- **Found by:** CI, in one run of `TestIncident14NewParentHasPurgedLog`. Earlier failures of that test had been put down to a loaded machine.
- **Symptom:** A reader whose partition had just ended logged `no reachable node has the frame` 65 ms after its re-parent began. The voters were 70 ms away, so none could have answered.
- **Cause:** The search counted a node as tried when it *sent* the request, and confirmed the purge once all nodes were tried and no request was open.
  1. The relay answered `purged`, and the reader asked all other nodes at once.
  2. The new plan arrived, and the reader closed all its requests.
  3. All nodes were tried, and no request was open.
- **The same mistake elsewhere:** A new leader closed the requests too. And a node that had timed out during the partition, before the first `purged`,
  was not asked again, so a partition that ended late in a pass also cost a snapshot.
- **Fix:** The first `purged` starts the pass anew, and its requests outlive a change of the plan or the leader.
- **Rejected:** Making the node of every closed request untried. Each election would restart a voter's timeout, while the primaries may be blocked for lack of this voter.
  And a child of a split closes its streams from the source on purpose, once they have nothing for it. In seed 27 of `TestImposedForkSeeds` a relay then asked them for ever.
- **Remainder:** A truncation of the log, or the node's own candidacy, during those requests still ends the pass. That costs a needless snapshot at worst.
- **Cost:** A node that was silent before the first `purged` gets one more request, at the same time as the others. If it is the only unreachable one, the snapshot starts one timeout later: 1 s for a voter, 3 s otherwise.
- **Tests:** `TestChangeOfPlanDoesNotConfirmPurge` and `TestSilenceBeforePurgedAnswerDoesNotConfirmPurge` fail without the fix. `TestElectionsDoNotPostponeSnapshot` fails with the rejected design. The fault test is unchanged.
