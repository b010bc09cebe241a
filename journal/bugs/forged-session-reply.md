# Another account could forge a gateway's reply

**Found by** a reviewer by reading, and shown by a tester (both models). An account guessed the gateway's session id and stored a reply under its next number.
The gateway then acknowledged a payment that never ran.

**Cause.** A session was bound to nothing but its predictable id.

**Fix.** The session's record names the account that opened it, and any other gets `NOSESSION`. A random secret would have changed the protocol, and protected no sender of an earlier release.
Earlier builds ignore the new field, so this needs no format version. The first account to use a session of theirs becomes its owner, which can cost the opener a `NOSESSION`, but no forged reply.
A fence rises by at most 65,536 in one call, so nobody can exhaust its tokens.

**Test.** `TestSessionBelongsToItsAccount`. The tester's script now stops in its setup, because the search for the id gets `NOSESSION` for every candidate.

**Cost.** Up to 10 bytes in each numbered write.
