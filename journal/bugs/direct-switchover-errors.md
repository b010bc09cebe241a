# Direct valkey-go transactions and node-redis commands failed at a switchover

Found by a tester and a reviewer (models). valkey-go reported `EXEC without MULTI` hundreds of times, and node-redis `Disconnects client` once or twice.

**Cause.** A node sent `MOVED` only for `EXEC`, and valkey-go then sends only `EXEC` to the new primary. node-redis destroys its connection to
a node that is no longer a primary, with the commands in flight.

**Fix.** A client that names itself `valkey` or `rueidis` gets `MOVED` for the queued command, as from Valkey. A change of primary between that command and a
refused `EXEC` can still cause the error. Other libraries keep the forwarding of their transactions.

The node-redis error is open. Listing the former primary as a replica would not help: without `useReplicas`, the library ignores replicas when it decides which connections to keep.
Listing it as the primary of an empty slot range would keep the connection, by reading the library. But node-redis then also sends it the commands that go to every primary, such as `SCAN`, until a reload that may never come: duplicate keys in place of an error.
No timing of `MOVED` helps, because the application sends on the old connection until the instant at which the library destroys it. Never redirecting only moves the error to the node's shutdown, and keeps a drain from finishing.

**A failed attempt.** node-redis has one way to leave a node without an error: the push message `SMIGRATED`, after which it awaits its commands in flight. That would also end the `MOVED` for its `WATCH`.
A prototype sent it from a proxy in front of a real former primary. The library pauses the old connection while it opens the new one, and then moves the queued commands there.
In 3 of 3 runs a transaction moved without its `WATCH` and overwrote an acknowledged write; without the message it aborted. A node cannot withhold it from watchers, because their `WATCH` can be in flight. The error is the lesser fault.

The dedicated client of valkey-go, which `WATCH` needs, returns every `MOVED`, and a loop without a pause got hundreds. Its watched transactions are now [forwarded](watch-reports-false-success.md)
(`TestWatchOfValkeyGoSucceedsAfterSwitchover`). By default only an error makes it reload the topology, so an application that sends nothing else stays on the former primary. If that is stopping or drained, it gets `MOVED` after 4 s, since a tester (a model) showed that waiting costs more errors.
The `WATCH` of node-redis is not forwarded: nothing ties the cluster client's transaction to that connection.

Two more effects were traced in the libraries' sources, and stay. None gives a wrong answer.

- ioredis repeats a pipeline with a transaction only if none of its other writes has succeeded. The role can change between the two. Forwarding the transaction would bypass the [check of its watch](watch-on-another-connection.md).
  Forwarding it only for accounts without a marker of `WATCH` was rejected too: a former primary learns of a new marker late, and a stale reload can send the transaction back to it. That would trade an error for a lost watch.
- redis-py repeats each redirected command of a pipeline alone, so each waits for its own commit. Forwarding for longer only postpones that.

**Test.** `TestTransactionOfValkeyGoIsRedirectedWhileQueued`, seen to fail without the fix. The valkey-go case now holds on real processes.

**Cost.** Not measured. [Forwarded watches](watch-reports-false-success.md) take an extra hop.
