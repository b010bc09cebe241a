# One request could block the executor, with no failover

**Found by** two testers (models). A transaction that linked costly `HSCAN ... MATCH` commands to a payment stopped all writes for up to 55 s.
One flipped bit in a 6 MiB hash value did so for over 60 s, while Pebble searched for that bit. Status said `healthy`.

**Causes.** Commands that share keys with a `TRANSFER` run on the executor's goroutine, where the limits counted elements and bytes, but not pattern matching.
Nothing observed that goroutine: heartbeats went on, and no frame awaited a commit.

**Fix.** A request's patterns may take 2^26 comparisons, and a large value counts as several elements. Any other slowness ends a large request after 1 s.
A single read cannot be interrupted, so the node's health probe also fails while one step has lasted 3 s. Status shows that, and the primary hands over.

**Tests.** `TestCostOfMatchIsBounded`, `TestSlowCommandsLinkedToPaymentAreRefused` and `TestBlockedExecutorIsReported`. In the testers' scripts, the longest gaps between payments are now 0.5 s and 12 s.

**Cost.** One more reading of the clock in each step. A large transaction during which the primary is paused for 1 s gets `OOM`.
