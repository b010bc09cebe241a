# A restarted non-voter that an election needs never inherited its vote

- **Found by:** a reviewer (a model), by reading the check that [precedes a restarted voter's vote](isolated-old-voters.md).
- **Symptom:** A node can be a member in the other voters' logs while its own plan and log make it a reader. Their pre-votes then start its inheritance, which waits for a check that never ran. It was not shown on real processes.
- **Cause:** `checkGeneration` returned at once on a node that was no voter.
- **Fix:** Only the periodic check skips such a node. One that the protocol requests runs on any.
- **Test:** `TestRequestedGenerationCheckPassesOnNonVoter` fails without the fix.
- **Cost:** None.
