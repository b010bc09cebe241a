# A forced failover took an unanswered probe for "no primary"

- **Found by:** a reviewer (a model), by reading. It was not shown on real processes.
- **Symptom:** Before it fences, a forced failover asks each reachable node whether it reaches a working primary. If the only such node answered its poll but not that probe, the command replaced a working shard.
- **Cause:** Every error counted as the answer of a release without probes.
- **Fix:** Only a refusal does. After any other error the step waits and names the node, until that answers or is unreachable.
- **Test:** `TestUnansweredProbeDisprovesNoPrimary`.
- **Cost:** A node that answers polls and no probe delays the command until the operator stops it.
