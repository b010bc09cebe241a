# Failed logins are limited only for each connection

**Found** by a reviewer, which is a model, by reading: nothing limited failed logins, and the cluster file holds fast, unsalted hashes.
`cascade init` generates random passwords, which can be guessed neither online nor from their hashes, so the default settings have no hole.

**The part that is fixed.** One connection could pipeline guesses without bound. A node or gateway now checks no more credentials of a connection after five wrong ones, even after `RESET`,
and an admin listener closes a connection after one. Guesses therefore cost TLS handshakes. `TestCallersWithoutCredentialsAreLimited` and `TestFailedLoginsBlockOnlyTheirConnection` fail without that.

**Why the rest stays.** A limit across connections must also refuse or delay the right password, since a guesser would otherwise read the limit as "wrong" and go on.
Before its login, a client differs from a guesser only by its account and address.

| limit | why it was rejected |
|---|---|
| for each account | Any stranger could stop the payments at the next reconnect. |
| for each address | One client with an old password could lock out every application behind its gateway or NAT. |
| a slow hash | It would run for every reconnect after a failover, when the primary has least time for it, and strangers could spend that time too. |

`TestFailedLoginsAreLimitedAcrossConnections` is an expected failure.
