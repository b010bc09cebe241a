# A restarted voter's log was compared with the earliest votes only

A reviewer, which is a model, found this by reading.

- **Cause:** A comparison without conflicts stayed valid when further votes arrived, so errant frames that a later vote contradicted could become history.
- **Fix:** A new voter's vote invalidates the comparison.
- **Test:** `TestLogIsComparedAgainWithLaterVote`.
- **Cost:** One more round trip in such an election.

This is a part of the problem. A well-formed frame that only one of three voters has, and that no log contradicts, may have been acknowledged
with the two missing members. It must be kept, and only a signature of its primary could show that it is forged.
