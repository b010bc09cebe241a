# The feeds showed credits that no balance had got

- **Found by:** a tester, which is a model, on release 0.5.0. A reviewer, also a model, found the blocked credit by reading.
- **Symptom:** After an imposed fork and its repair, each lost credit of a moved payee was `credited` in the feeds of both the source and the child. A blocked credit was `credited` before it reached its balance.
- **Cause:** The feed took every accepted entry of the destination's journal for a credit. A replay journals the entries of its heirs and of takeovers too, and a delivery those that it blocks.
- **Fix:** The transaction adds a record for each credit that it does not post, and the feed omits that one. A blocked credit gets its line when it arrives. A flag in the journal's own record would have been smaller, but release 0.5.0 reads that record in a repair.
- **Test:** `TestFeedsCreditOnceAfterAnImposedFork` and `TestFeedShowsABlockedCreditOnceItArrives`.
- **Cost:** One record for each skipped credit, and two for each blocked one, from format version 6 on.
