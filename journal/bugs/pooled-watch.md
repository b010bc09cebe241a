# Threads of redis-py passed a WATCH

**Found by** a tester (a model), on real processes. Transactions that call `watch()` twice overwrote a payment in 9 of 12 cases after a crash, and 8 of 12 after a gateway's restart.
With one `WATCH`, 14 of 20 did after the primary had hung for 17 s and died. So did 6 of 6 that wrote the 65th key of a `WATCH`.

**Cause.** `TransactionStrategy` of redis-py 7.4, synchronous or not, answers a lost connection by taking any pooled one and repeating only the failed command. The synchronous one also leaves a working connection when
another thread reloads the topology. [The guard](watch-guard-gaps.md) checked a connection's first transaction, which another thread can use up. Its other checks ended at a timer or a cap, and then let everything execute.

**Invariant.** While a library's retries may be arriving, a transaction on the slot of a lost watch executes only with evidence that its caller has lost none, and no evidence depends on who used the connection before.
Without a `WATCH`, the evidence is an identical refused transaction that no `UNWATCH` followed. With one, it is that the transaction watches each lost key that it names, and has as many `WATCH` calls as any of its account.
A bound that is reached counts more keys as lost, never fewer. `command/lostwatch.go` has the rule, for the stored markers and for the records of a gateway or node.

| Gap | Fix |
|---|---|
| A second `watch()` after the loss | Each later `WATCH` records its position and its first key. A transaction that may be the rest of another aborts. |
| The 15 s counted from the promotion | They count from when every other voter has answered a probe or refused its connection. Lost keys stay suspect for 20 minutes. |
| Over 64 keys in a `WATCH` or a transaction | The whole slot counts as watched. |
| A transaction that names no watched key | The retry period covers the slot, for plain writes and after a client's close too. So does the check of silent connections. |
| By reading: a full bucket evicted markers, a full disk stored none, and a full record file dropped the watch | Colliding markers share a cell. A full disk stores one marker for all slots. A `WATCH` that cannot be recorded gets `OOM`. |
| By reading: a watch was forgotten at `EXEC`, and another thread's identical transaction could take the record of that write | Its keys are kept until the reply is read. |
| By reading: a former primary that had seen no `WATCH` itself forwarded the transaction unchecked | It reads the account's marker. |

**Rejected.**

- Aborting every transaction with a `WATCH` if any lost key has changed. A ledger's keys always have.
- Never letting an aborted transaction's repeat execute. `WATCH a` before a payment from `a` to `b` is ordinary, and would spin for 20 minutes after each switchover.
- Refusing a slot for those 20 minutes, which needs no probe. A book is one slot.
- Trusting a repeat only on the same connection. An application that sleeps before its retry would starve.
- Counting the lost watchers down as they show themselves. One that has exited never does, and a second `WATCH` never shows.

**A regression of the fix.** A tester (a model) saw `transaction()` abort 2,777 times in 45 s, because it drew a new key in each attempt, and beyond a bound every key counts as lost. Leaving such keys out of the comparison would
miss a new watched key, and one that collides in a full table. Transactions with the same command names now abort at most eight times, except in the retry period of an account that is known to send further `WATCH` calls (`TestTransactionWithNewKeyInEachAttemptCommits`).

**A gap of the fix.** The same tester passed the first `watch()` of an account's only transaction with two, in 3 of 3 restarts of the gateway and 3 of 6 kills: no earlier one had recorded that usage.
In the retry period, each set of watched keys now aborts once whatever the usage, with and without a read after the `WATCH` (`TestFirstTransactionWithSecondWatchAborts`). The tester then used that abort up with other writes under the same watched key, so the command names and the positions of the watched keys count too.
A rest that equals another thread's transaction in all of these is left. Values and other keys cannot count, because they change between the attempts of one transaction.

**A second regression.** That tester saw 90% of a slot's transactions fail without any fault, beside asyncio clients that closed their TLS connection after each transaction. Such a close stays undecided for 250 ms, and the keys
of its last watch counted as lost meanwhile. They now count only once they are orphans. The re-send is identical to the undecided write, so it waits for that and is then checked again (`TestCleanCloseAfterWatchedTransactionFailsNoOther`).

**What remains, and why.** The rest of a transaction is byte for byte what a new caller may send, and a caller can pause for any time. A guard that never ends therefore refuses each unwatched transaction once for ever,
and some watched ones always. So the periods end. After the retry period, a transaction passes if it names no lost key, or resembles aborted ones, and another thread came first
(`TestLateTransactionOfRedisPyOnOtherKeyKeepsWatch`). A client that cannot reach a former primary which answers the probe can also be that late. A library that hides its name gives no evidence at all.
Neither does one that moves to another gateway, which has no records of the first (`TestTransactionKeepsWatchAcrossGateways`, found by reading). The primary could keep them, but it sees a gateway's clients on shared connections, without their library or their next request.

**Tests.** `pooledwatch_test.go` and `lostwatch_test.go` of package `server`, `lostwatch_test.go` of `gateway`, and `TestBoundsOfMarkersForgetNoWatchedKey`, seen to fail without the fix. The `OOM` of a full record file has no test.
`TestThreadsOfRedisPyPassNoWatch` runs 16 threads of the real library through switchovers, kills, hangs of 17 s and restarts of the gateway. With seed 2 and eight faults each, 9 direct transactions passed their watch before the fix, and 6 through the gateway. None did after it.
Its first version had no writer besides the threads, which all wait during a hang, and it passed a build without the probe.

**Cost.** In that run a fault came every 20 to 37 s, and unwatched transactions were never retried: 97% of the direct ones failed, against 25% before, and 72% against 56% through the gateway. With all later repairs and seed 4, none passed its watch, and 97% of the unwatched ones failed on both routes. After one switchover the refusals ended in 15.2 s, and after one kill in 17.5 s. Accounts that do not mix them with `WATCH` on a slot see only aborts.
A transaction with fewer `WATCH` calls than its account's others can abort for the whole retry period, which a silent voter extends to 20 minutes. An account's markers take at most 3.4 MB. Speed was not measured.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
