# A primary that clients cannot use

## Problem

Failure detection watches replication only. Three faults passed it, each reproduced on real processes in `test/clients`:

| Fault | Before | After |
|---|---|---|
| The client port refuses connections | no payments and no warning for the 30 s of the test | a warning, and payments resume after 0.6 s |
| More idle connections than file descriptors | the node exits when it next opens a file | surplus clients are refused, with a warning |
| The voters' standard error blocks, and the primary dies | no failover in 30 s | an ordinary failover |

## Detection

| Option | Verdict |
|---|---|
| Infer it from a lack of requests | An idle shard looks the same. |
| The controllers or other voters probe the client port | It would also see a firewall outside the host. But it needs a controller or a vote, and sites may rightly close client ports to database hosts. Not built. |
| The node connects to its own advertised address | Built. |

The probe sends nothing and half-closes, and the server's close proves that it accepted. That needs no account and no TLS
handshake. A timeout counts only if no other connection was accepted meanwhile, so a storm of connections is not a failure.

## Not flapping

The cause may be on every voter, or follow the role. The primary therefore asks the others first and skips those with the same
trouble, stays if it is merely full of clients that commit, and doubles the interval between its handovers. A voter that does not
answer is tried last rather than skipped, because a node without a free descriptor can ask nobody.

## File descriptors

A fixed share for clients would be wrong at one end or the other, since storage holds a few files at first and thousands at 2 TB.
The limit is recomputed with each probe from the descriptors in use. Telling a surplus client why it is refused takes a
descriptor too, for a whole TLS handshake, so at most 32 are told at a time and the rest are closed before the next accept.

## Logging

Moving the one log call out of the replica's mutex would have left every other call able to block its goroutine. The logger
itself now writes to a buffer. The price is that a process killed by a signal can lose its last records.
