# A forced failover did not wait for two kinds of survivor

**Found** by a tester, which is a model, on real processes.

| survivor | symptom | cause | fix | test, which fails without it |
|---|---|---|---|---|
| A voter that was replacing damaged storage | Its intact log had the only copy of 200 payments. The command said that no reachable node had them, and quarantined the log. | Such a node reports no log, and counted as empty. | It reports that its log is unopened, and the recovery is refused, as for a node that is starting. | `TestRecoveryWaitsForVoterThatReplacesItsStorage` |
| A node that the rule needed, whose disk stalled for 16 s | The operation failed after 10 s, and left the others fenced. | It waited only for the most advanced node. | It waits while the plan fails and a reachable node has not adopted the store. | `TestForcedFailoverWaitsForSlowSurvivorThatTheRuleNeeds` |

**Cost.** If no donor can serve the first kind, the operator must stop that node or start it empty.

**Tests under load.** On overloaded cores `TestInspectListsEveryWriteThatForcedFailoverLost` saw one write listed twice. The logs showed a change of primary at exactly that
write, and the list rightly has both the discarded attempt and the retry. The test now requires each write once for each epoch that executed it.
`TestForcedFailoverWaitsForSlowSurvivorThatTheRuleNeeds` failed once in 39 runs with the race detector on overloaded cores, and its output was not kept. That build could still exit
when a fence rebound its ports, which is a possible cause, but not a shown one.
