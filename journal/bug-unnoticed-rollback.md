# A rolled-back disk can vote, and errant frames can be adopted

A reviewer, which is a model, found both in the journal. Both remain open, and the simulator shows them as expected failures.

## A rollback that no running node knows of

`TestRollbackIsNoticedWithoutOtherHolders`: P, V and X hold a write. P and X die, and V returns from a snapshot that is newer than
any mark that has left P. V, Y and Z then see exactly what they see if the write never happened and V merely restarted, where they must
elect within 30 s. Any rule loses the write in the first run or blocks in the second.

An attempt made every election that depends on a restarted voter wait 20 s for the missing members. It was withdrawn. The write was still lost
unless P or X returned within those 20 s, while every power loss with a zone missing took 20 s instead of about one, and five tests needed longer limits.

## Errant frames that nothing contradicts

`TestErrantFramesOfNeededVoterAreNotAdopted`: a failover needs a voter whose log ends in well-formed frames that no other voter has. The
dead primary may have acknowledged them, so they must be kept. Only a primary's signature on each frame would tell them apart.
[One part](bug-log-compared-with-early-votes.md) is fixed.
