# Reading a long journal was quadratic

- **Found by:** a tester, which is a model, by reading release 0.5.0.
- **Symptom:** None was seen. A loss of gigabytes would have made every page of a repair exceed its timeout.
- **Cause:** A journal is linked from its newest batch, and the repair reads it from the oldest. Each page of 4 MiB walked all later batches again.
- **Fix:** The primary remembers one batch for each page that a walk has passed, until its epoch or the journal's displacement count changes. A walk goes on after its request has timed out, so a repetition finds its links. Storing an index would have cost every payment a write.
- **Test:** `TestJournalIsReadInLinearTime`. Without the index, 400 entries in pages of 200 bytes take 9,682 reads, and the test allows 1,600. No journal of gigabytes was timed.
- **Cost:** 16 bytes of memory for each 4 MiB that a repair has read.
