# Two voters elect nobody beside a dead tie-breaker

A reviewer found this in the journal, and a tester showed it on real processes. Both are models. It is a limit of every quorum system, and docs/guarantees.md states it.

- **Cause:** The dead voter c of the third zone stays a member, so that either other zone can be lost once c returns. If a1 and b1 then fail together, a2 and b2 are two of five.
- **Why it is not fixed:** {a2, b2} and {a1, b1, c} cannot both be quorums. Removing c, as 7024824 did, blocks the shard after the loss of a zone instead, even when c is back. Draining c makes that choice.
- **Test:** `TestTwoOfFiveVotersWaitForThird` shows that the two wait, and that the return of c suffices.
- **Weights do not help:** To survive the loss of any one voter in each zone, both {a1, b1} and {a2, b2} would have to be quorums, and they are disjoint. Weights can only choose
  which losses of three voters in five are survived, and each one gained costs a loss of two that `majority` promises to survive.
