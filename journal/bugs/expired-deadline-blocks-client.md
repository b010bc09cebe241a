# An expired deadline refused a Go client's request for ever

**Found** by CI: `TestCheckOnRealCluster/accepts_set` failed once, with three `SET`s that got `TRYAGAIN` for 60 s. No release had the bug; it came with the fix in [bug-late-abandoned-write](late-abandoned-write.md).

**Cause.** `CASCADE.DEADLINE` stays in force on its connection. The client renewed it only for requests that the *caller* declared as writes, and the benchmark sends `SET` through `ReadBatch`. The node, which goes by its command table, refused each attempt under the deadline of an earlier write. It showed only when more than 500 ms passed between the two, so eight runs on an idle machine passed.

**Fix.** The client asks the same command table as the node, and its callers no longer declare anything. The gateway and the forwarder already use the node's parser.

**Wrong guesses.** A collision of fence indexes, and an estimate of the node's clock that lags for good. Both heal with the next reply.

**Test.** `TestWritePassedToReadRenewsDeadline` fails without the fix. **Cost:** one table lookup for each command.
