# A forced failover ignored voters that were demoted during a partition

**Found** by a tester, which is a model, on release 0.5.0. Two of five voters were demoted while the primary could not read the store. It added them again, and they acknowledged payments after the other three were confirmed stopped.

**Cause.** The store's layout said who the voters were, although no primary had read it.

**Fix.** Every change that demotes or removes a voter records it in `Layout.FormerVoters`. The entry goes once a working primary and its whole ack set report that layout.

**Test.** `TestDemotedVotersMayVoteUntilAckSetHasReadLayout`, and the mutant `S5-former-voter`.

**Cost.** One more write of the layout after each demotion. A controller of 0.5.0 drops the entries when it writes the layout.
