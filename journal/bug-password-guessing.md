# Failed logins are not limited

**Found** by a reviewer, which is a model, by reading: nothing limits failed logins, and the cluster file holds fast, unsalted hashes.

**Not changed.** `cascade init` generates random passwords, which can be guessed neither online nor from their hashes, so the default settings have no hole. [Security](../docs/security.md) requires such passwords.

**Rejected.** A limit for each source address would let one bad client lock out every application behind its gateway. Closing a connection after a few failures only adds a handshake to each guess. A slow hash would run for every reconnect after a failover, when the primary has least time for it.
