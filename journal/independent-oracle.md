# An oracle that does not trust the product

## Problem

The simulator passed a million seeds while ordinary events stopped writes. It took the product's word in three places, and excused too many runs.

| it trusted | so it missed | now |
|---|---|---|
| The ack set | A moved voter that left it | Every voter must be a member, and losses that the plan tolerates get no excuse. |
| The marks | A product that records no acknowledgement | It records acknowledgements itself, and checks that marks reach every witness. |
| The loss of an incarnation, after any snapshot or unknown fork point | Votes that the product gave up for nothing | Only an injected fault excuses one. |

It also fenced nodes for a recovery that the controller would have refused. With the real order, and without the election through the store, 4.5% of 4,000 seeds end blocked, against 9.3%.

## What it found

**A snapshot shorter than the log** cost a voter its incarnation, and stopped writes in 2 of 1,500 seeds. A node now compares the last GTIDs, epoch first,
and keeps its log if that is ahead. Comparing sequences alone would refuse every snapshot after a long uncommitted suffix.

**Conflicts between logs.** Three seeds never elected, although the intact logs could decide. Each was a heuristic that excluded too much: a matching log that forked later did not count,
a candidate in doubt could not adopt another log, and a running voter outweighed restarted ones of a later epoch.

**A recovery kept incarnations** but erased their marks, so a disk known to be old could inherit one later. The first fix renewed the incarnation at every adoption of a store.
That cost a member its vote at a rebuild, which keeps the marks. Only a fence renews it now.

Five kinds of failure were the oracle's own: it did not see a former voter's inheritance, judged by a restored record without an origin, charged log damage to an earlier incarnation,
assumed that a voter leads, and began its new checks while a delayed packet or a recovered plan was still in effect.

## A fork point inside a summary

A voter whose fork was older than 32 epochs waited for a confirmed primary, which could need that voter.

| option | why not |
|---|---|
| Truncate to the commit sequence at once | It drops acknowledged frames, so it costs the vote that the election needs. |
| Discard one frame for each refusal, as Raft does | 8 MiB may be uncommitted: hundreds of truncations and discard files. |
| Stream from the commit sequence and compare each frame | One seek of the log for each frame. |
| Have the leader read old epochs from its log | The follower's own set may be summarized too. |
| Bisect with ordinary subscriptions | Chosen, and the only one built. It needs nothing new from the leader. |

With only one or two exact epochs, 2 of 280,800 seeds found what that left. A step that the leader had purged ended the search, although the fork point was retained.
And a candidate copied only frames that the chosen set certainly contained, so none in a summary.

## Uncommitted epochs

Each epoch's first frame named the voters' newest incarnations, and no predecessor that a log names may be dropped. So 562 uncommitted epochs filled the state slot.
A larger slot would only move the limit. The first frame now keeps the inherited names, and the primary replaces them after it has committed.

## Fixed later

A voter's process votes in a failed epoch, and then loses its disk. Its replacement joins a lower epoch, and restarts. The first one's mark then looks like that of a
successor on a rolled-back disk, so the replacement is refused. One seed stopped there, after three lost disks among three voters. Telling the two apart needs [marks that name their disk](election-review.md).
