# The write of a departed client overwrote an acknowledged one

**Found by** a tester and a reviewer (models), as the remainder of [the abandoned write](late-abandoned-write.md).

**How it showed.** The first guess was that it needs a delay in the network. It needs no fault. While payments run, a client pipelines a `SET` of 3 or 6 MiB and a small `SET`,
closes its connection, and sets the small key on another connection. On real processes the acknowledged value was overwritten in 13 of 15 direct tries, and with 3 MiB in 5 of 5 through a gateway.

**Causes.**

- A node dropped held requests only after a reset, because a client that sends FIN may still be reading. That covered writes behind a large one, writes held during an election, and forwarded ones.
- A gateway reset its connection to the node only 750 ms after it had sent a canceled write.
- `Close` of the Go client returned while its calls still waited for their leases.

**Fix.** While any open connection has hung up, the executor records the keys of each write and when it arrived. It refuses a write of such a connection once another's write to one of its keys
has arrived after the hang-up and run first. It also does so if it cannot know, because the epoch began after the hang-up or the table of 524,288 keys overflowed. A former primary stops forwarding at the hang-up.
A large write whose client has left is recalled at once. `Close` waits for the calls in progress. The same tries now overwrite nothing.

**What failed.** The first version compared whole keys. A tester (a model) sent a half-closed batch beside live traffic, and 52% of its payment transactions and 78% of its `HSET`s of distinct fields were refused.
The rule now compares members, looks at each command of a transaction, and lets increments and balances pass (`TestWriteAfterHangUpIsRefusedOnlyIfItOverwrites`).

**Rejected.** Treating FIN as a reset would break `nc -N` and every other client that closes its side and then reads.

**Tests.** `TestWriteOfDepartedClientOverwritesNoLaterOne`, `TestLargeWriteOfDepartedClientIsRecalledAtOnce` and `TestCloseOutlastsLeaseOfUnansweredWrite`, seen to fail without the fix,
and `TestOnlyOvertakenWriteIsRefusedAfterHangUp`.

**Cost.** Two atomic loads for each write, and a map entry for each key while a closed connection has requests left. Throughput was not measured. A half-closed client can get `UNAVAILABLE` when it overwrites a contended key,
and `MOVED` or `UNCERTAIN` from a former primary. `Close` takes up to a lease if a write is unanswered.

**Still open.** A write that the network delays together with its client's FIN looks exactly like that of a live client on a slow link. A gateway also gives a client that has hung up 100 ms to get its replies.
`TestWriteOfKilledClientOverwritesNoLaterOne` shows the first case.

**Failed attempt at that case.** A prototype derived each write's send time from its lease, and refused the write if another connection had written one of its keys since. A live sender retries, and a dead one does not.
That ended the test's bug, but every retry is refused in the same way. Beside a client that set one key 470 times a second, a client with 10 ms of delay completed 0 of 10 writes to it, and 10 of 10 without the rule.
Locking the key for the retry would let a dead client block an account for a lease. A stock client states no send time at all.

**Why no server can fix it.** Take two histories. In both, A sends `SET k 1` at time 0, the network holds it until time 2, and B's `SET k 2` is acknowledged at time 1.
In the first, A is killed before B sends, and its FIN is lost or delayed. In the second, A lives behind a slow link and waits for its reply. Until it must answer, the primary receives the same bytes
at the same times. The first history needs a refusal. The second needs an execution, or else A never writes a contended key, as the prototype showed. Asking A whether it lives only moves the problem:
A can be killed just after its answer has left. The same holds for a gateway that has passed the write on, and for one that has seen a FIN, which a killed client and `nc -N` both send.

**Why a half-closing client gets `UNAVAILABLE`.** `close` and `shutdown(SHUT_WR)` send the same FIN, so these are two such histories as well. Only a reply shows the difference, by provoking a reset,
and a lone write has no earlier reply. Here the refusal was chosen, because the client can avoid it by reading before it closes.

**Ending.** The open case is a limit, and no longer listed as a bug: a write without a reply is concurrent with everything until it executes, so the history is linearizable.
A [condition](../write-contract.md) stops it. `TestLateWriteIsLinearizableAndConditionStopsIt` shows both, and replaces the expected failure.
