# A stopping node was elected, and exited without a handover

**Found** by a reviewer, which is a model, by reading.

**Cause.** At SIGTERM the node checked its role once, and then stayed for up to 8 s as an eligible voter to redirect its clients. A primary whose earlier switchover was still running was also refused its own, and exited at once.

**Fix.** While it waits, the node reports itself as unusable, so elections prefer others, and it exits only after a check that it does not lead. It waits for a running switchover first. Setting the flag before the first handover was rejected: the protocol then starts a handover of its own, which refuses the node's.

**Test.** `TestStoppingNodeThatIsElectedHandsOverAgain` fails without the fix. **Cost:** a stop can take one more handover.
