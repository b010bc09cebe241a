# A rerun of an import unblocked accounts that had no history

- **Found by:** a tester, which is a model, when it tried to break [the resumption of unblocking](import-cannot-resume-unblocking.md).
- **Symptom:** A refused `--amend-history` was interrupted while it unblocked. The rerun unblocked its new accounts too, and the retry of an old payment paid again, in three of three runs.
- **Cause:** One account between the two passes of unblocking counted as proof that all accounts of the file were complete.
- **Fix:** A run that stops unblocks only the accounts whose own status shows a complete history.
- **Rejected:** Unblocking in one pass after a refusal. An interrupted import of other files leaves the same state.
- **Test:** `TestRefusedRunLeavesNoCompleteAccountBlocked`.
- **Cost:** If the first pass was interrupted and an account has had a credit since, the accounts that the pass had not reached need a run with `--skip-invalid`.
