# A voter with errant storage never rejoined

**Found** by the simulator, in 5 of 100,000 new seeds (such as 730002820). No release had it.

**Cause.** Since [the seal](errant-frames-adopted.md), such a voter sent no suspicion, because it could not vote. But only a suspicion tells the primary of a higher promise, which keeps the voter from following it.

**Fix.** It sends one while its promise exceeds the primary's epoch. It still neither campaigns nor votes.

**Test.** `TestVoterWithErrantStorageAndHigherPromiseRejoins` fails without the fix.

**Cost.** None.
