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

The policy is `ackSetPolicy`, a type with no access to the replica, so that it does not depend on how a change is carried out.

## Cost

If most members are slow by their own fault, none is removed. The primary asks for a failover after 4 s instead.
Moved voters once left the ack set, down to a floor of four. They [now stay](moved-voters.md).
