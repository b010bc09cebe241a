# An import with `--skip-invalid` never finished unblocking under traffic

- **Found by:** a tester, which is a model, when it tried to break [the resumption of unblocking](import-cannot-resume-unblocking.md).
- **Symptom:** After an interrupt during the last pass, three reruns each failed the check of totals. 6 and 257 of 1,000 sampled accounts stayed blocked.
- **Cause:** With that option a refused account does not stop the run. The check then failed for each account whose first payment came during the run.
- **Fix:** A run that fails still unblocks the accounts that an earlier one was unblocking. With `--amend-history` it does not, because it may have added a part of their history.
- **Test:** `TestRefusedRunLeavesNoCompleteAccountBlocked`.
- **Cost:** None.
