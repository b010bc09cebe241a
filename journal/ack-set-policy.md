# Which members a primary may remove

## Problem

A primary whose link was capped at 5 Mbit/s removed three of four healthy voters. Each blocked commits for a second, and the
rule looked at one member at a time. Concurrent re-parents also reached two members. Two members keep two copies of a write, and
losing both stops the shard although three voters are up.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

- **A fixed minimum of four.** It would also keep dead members, so `all` could not go on after two failures.
- **The primary measures itself.** It can time its fsyncs, but it cannot tell its own link from a follower's.
- **One current follower as proof that the primary is healthy.** A saturated link is shared unevenly, so one stream can keep up while three starve.
- **A current majority as proof.** With two of four members dead, writes would wait 4 s for a failover that a removal avoids.
- **A current majority, or no reachable member that lags.** A member's timeouts run only while this holds without interruption.
  A follower stops counting as current after half of `failure_timeout`. Otherwise, when a primary stalls, the follower
  that was heard last would count as proof against the others.

A failover could shrink the ack set in the same way. The slow primary has the longest log, so it was the preferred candidate, and
after 100 ms a candidate published only the holders. A primary that asks for a failover now ranks last, and a voter that is
catching up gets a second longer than the first holders took.

That test is `ackset.Monitor`, a type with no access to the replica, so that it does not depend on how a change is carried out.

## Cost

If most members are slow by their own fault, none is removed. The primary asks for a failover after 4 s instead.
Moved voters once left the ack set, down to a floor of four. They [now stay](moved-voters.md).

## One choice for every caller

A review (by a model) found the ack set chosen three times: by a running primary, by a winner, and by the planner, which guessed at the other two. The first two had grown a clause for each bug,
about 190 lines of nested conditions, and disagreed. For example, only the running primary kept a tie-breaker.

`ackset.Choose` now lists the candidate sets, drops those that break a constraint, and takes the lowest by one key. The callers only say what state each voter is in.
Each old clause became one element of the key, and every existing scenario passed unchanged on the first run.

| option | verdict |
|---|---|
| Every subset of the voters | 512 sets for the ten voters of a region move, every 20 ms under the replica's mutex. A caught-up undrained voter is always a member, so only the others are varied: a healthy shard has one candidate. The search goes outward from the default set and stops at 1,024. |
| "The caught-up voters satisfy it" as a constraint | A substitute that lags for a moment would make the primary choose a smaller set, and then change back. That condition only delays the change. |

### A winner whose caught-up voters cannot meet the rule

| option | verdict |
|---|---|
| Add the lagging voter after a wait of 2 s | The old design. Once it is an elector, every later frame needs it. |
| Stay a candidate, count late votes, and let the lagging voter fetch meanwhile | The review's proposal, not built. A voter learns only from a leader that its log has a fork, is errant or is behind the retained log, so a candidate would need a second copy of those duties, and a campaign without a timeout. |
| Start the epoch with the voters that are there | Chosen. The configuration cannot commit, but its leader does all of the above, and the ordinary change adds whoever catches up first. |

Two traps. With two members, keeping the lost primary makes it the only elector, and then nothing can ever be added: so the first element of the key asks for a quorum among those that answer,
and the winner may be the only member. And a set below `min_ack_set_size` can satisfy the rule, so the primary now checks the size when it commits.
