# Old voters acknowledge writes after a forced failover

**Found** by a tester, which is a model. Voters that are cut off keep their primary, and what it acknowledges after a forced failover is lost.

## The parts that are fixed

| case | cause | fix | test, which fails without it |
|---|---|---|---|
| Only the controllers are cut off from the voters. | The command refused only if it reached the primary itself, so it replaced a working shard. | It refuses while any reachable node has been current with an unreachable primary within 2 s. | `TestFailoverIsNotForcedWhileSurvivorsFollowThePrimary` |
| The same, with survivors that stream over 2 s behind. | The first fix looked only at their lag, and a tester lost 4,060 payments. | It also refuses while an open stream from an unreachable parent has advanced within 10 s. | `TestLaggingSurvivorRevealsHiddenPrimary` |
| The old voters reach exactly one survivor. | Fencing needed two witnesses, so that one reader's key cannot stop a shard. | One suffices while the members of other regions are otherwise all silent. | `TestOldVotersThatReachOneSurvivorAreFenced` |
| The old voters reach only the store, as an external one. | A running voter ignored a record of another store identity. | A record with a primary of a later generation fences it. | `TestOldVotersThatReachOnlyTheStoreAreFenced` |
| Removed voters restart, and reach one survivor and one node that has missed the failover. | Survivors refuse a removed node's mark queries, and one contradicted witness fenced nobody. They elected a primary after 5 s. | A starting voter asks all members, and one witness suffices unless a voter has a working primary. A first attempt believed readers too, which go on naming a dead primary. | `TestRemovedVotersThatRestartAreFencedByOneWitness` |
| The same in one region, beside their old store. | The vote did not wait for that check. A tester saw them elect after 200 ms, and lost up to 36 payments. | A restarted voter counts only after one check. | `TestRemovedVotersElectNobodyBesideTheirOldStore` |
| They start before their network. | A check that nobody had answered counted, and a silent member delayed the next. A tester lost up to 34 payments. | A restarted voter takes election messages from a voter only after a check that started once it had heard from that voter. | `TestRemovedVotersThatStartBeforeTheirNetworkElectNobody` |
| Removed voters restart together, and reach one survivor. | For 230 ms after its start a voter reported the primary that its log names as working, which overruled the witness. A tester lost up to 223 payments. | A node reports a working primary only once it has been current with one. No check passes while it has a witness. | `TestRestartedVoterReportsNoPrimaryThatItHasNotHeard` |
| Running voters of a single region reach one survivor. | One witness sufficed only beside a silent distant member, and there was none. A tester lost up to 3,444 payments. | The rule is inverted: any witness suffices, except a single relay or reader that a distant member contradicts. | `TestOldVotersOfOneRegionAreFencedByOneSurvivor` |
| Removed voters reach only one that is already fenced. | A fence clears the origin, so its route named no epoch. A tester lost up to 575 payments. | The route reports the latest recovery in the durable state, also while the node opens its data. | `TestFencedVoterKeepsOtherOldVotersFromElecting` |

A fenced voter now fences the others, so its evidence must be real. A restored disk promises a generation that may not exist, and is no witness.

The exception remains, because the voters cannot tell an only survivor from a reader whose key was stolen. A recovery that a controller has signed would tell them apart, and was not built.
Two cheaper rules would each reopen a loss. If every other member contradicts the witness, it can still be the only survivor, beside an empty node that was added for the recovery.
If the voter's store shows no recovery, that may be the old store.

**Cost.** While a member is silent, a restarted voter counts after 2 s, not 200 ms, and elects with another voter 2 s after it first hears from it. A forced failover starts no sooner than 2 s after the voters' loss. A reader's key, used at its address, can fence the voters while no other distant node answers, as in a shard of one region, and restarted voters while the shard has no primary.

## Why the rest has no fix

Take two runs. In the first, the controllers and the other regions are down. In the second they are only cut off, and an operator forces a failover there. The voters
receive the same messages in both, so they act the same. In the first the rule is met, so P4 and the brief require them to acknowledge writes. They therefore do so in the second.

| design | why it fails |
|---|---|
| A lease from the store, which the failover waits out | Every outage of the store stops all shards. It is not even safe: a region is usually lost with its controllers, which go on renewing the lease. |
| A lease from the relays and readers | To be safe, each set that can renew it must include a node that the failover fences. With one survivor allowed, that is every node, so one dead reader stops writes. With half of them, a shard with one distant region stops whenever the long link does, and a shard with two cannot fail over to one. |
| Refusing unless the survivors revoke the old primary | A destroyed region and an isolated one look the same, so the command could never recover from a region's loss. |

A cluster that prefers to stop when its region is isolated has the rule `cross_region`. For the others, the command's preview says whether the old voters can still acknowledge.
`TestIsolatedVotersAcknowledgeNothingAfterForcedFailover` remains an expected failure.

## Ending

The third design above was dismissed too early: the refusal can yield to the operator's word. See [revocation before recovery](../revocation-before-recovery.md).
The exception for one contradicted survivor ended with [signed recoveries](../history-identity.md).
