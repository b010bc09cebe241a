# Each receipt listed all blocked credits of its channel

- **Found by:** a reviewer, which is a model, by reading.
- **Symptom:** Blocked credits stay until an operator corrects their account. Meanwhile every delivery read them all, its receipt carried them, and its settlement read them again, so they slowed each payment of the channel.
- **Cause:** The whole list was the only way to tell the source that one had arrived, or was blocked again after a forced failover.
- **Fix:** The destination names its lists by a GTID since which no blocked amount has changed. A delivery says which lists its sender has, and the receipt omits those. The sender puts them back, and the settlement skips lists that it has stored in full.
- **Not built:** Differences between lists. They need a history on the destination, and a new primary of either side needs the whole list anyway.
- **Tests:** `TestReceiptOmitsBlockedCreditsThatTheSourceKnows`, `TestSourceLearnsOfEachChangeAmongBlockedCredits`, and the mutant `blocked-version-outlasts-change`.
- **Cost:** One field in a delivery and two in a receipt, only while a credit is blocked. Release 0.5.0 ignores them, and gets or sends whole lists. So does everyone after each change of any blocked amount on the destination.
