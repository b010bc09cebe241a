# An import that was interrupted while it unblocked could not be resumed

- **Found by:** a tester, which is a model, when it tried to break the import's block of accounts.
- **Symptom:** Once one unblocked account had paid, every later run stopped at that account, and 876 of 1,000 sampled accounts stayed blocked. A refused `--amend-history` also left the idle accounts of a live cluster blocked.
- **Cause:** An account forgets at its first payment that it was imported, so it is refused like any live one, and a refusal ended the run before the unblocking.
- **Fix:** The reply now says in which state the request found the account. A run that stops first unblocks those whose history is complete: all, if one shows that an earlier run had reached its unblocking, and otherwise those that it has itself blocked again.
- **Rejected:** Exiting 0. A live account's balance cannot be compared with the file any more, and it may never have been imported.
- **Test:** `TestRefusedRunLeavesNoCompleteAccountBlocked`.
