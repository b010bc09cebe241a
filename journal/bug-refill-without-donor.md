# A refill has no donor after all nodes restart

- **Found by:** a tester (a model), by reading. A developer confirmed it by reading; nobody has run it.
- **Symptom:** All nodes restart, one of three voters stays down, and another cannot open its storage. If every other node has applied frames beyond that voter's log, the shard waits for the first.
- **Cause:** A restarted node donates only once it has matched a primary's log, or if the receiver's log covers its storage. No primary is elected without the receiver's vote.
- **Still open.** A donor could offer any storage that it has sealed itself. That was rejected: the receiver could check nothing, and would vote with the copy. Two voters would then agree on frames that an earlier release left
  unchecked, or on the branch of an old voter that has missed a forced failover, where an election otherwise compares two independent logs.
- **Test:** None.
