# `replace-node` removed the old voter while the new one was empty

**Found** by a tester, which is a model. A drain of the new node's host during its copy ended the wait, and the command exited 0.

**Cause.** The addition did not wait for drained members.

**Fix.** It waits for every new member. A replacement also waits until none is drained.

**Test.** `TestReplacementWaitsForDrainedSuccessor` fails on 8207e64.

**Cost.** None.
