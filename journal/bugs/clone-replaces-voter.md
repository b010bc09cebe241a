# A clone replaced a paused voter in the ack set

A tester, which is a model, showed this on real processes. After a pause of 1 s the real voter was refused, and two failures then stopped the shard.

- **Cause:** The leader kept whichever process had subscribed while the other was silent. Votes go to the voter's address, so the clone could never vote.
- **Fix:** The leader asks that address for its incarnation, admits that process, and adds no other to the ack set. A refused process says why in its status, and suspects no primary.
- **Test:** `TestSecondProcessDoesNotReplacePausedVoter`.
- **Cost:** A new incarnation joins the ack set up to 50 ms and a round trip later. Voters of earlier releases name no incarnation, and keep the old behaviour.

The first version cleared that status only on a control message, which can overtake the refusal. Seed 2388 showed it; see `TestAdmittedVoterForgetsRefusalAsDuplicate`.

## That fix lost payments

It let a clone keep the name that it had inherited, so the clone acknowledged in a name in which the original later voted. [One process for each member](../one-process-per-member.md) replaced it.
