# A write carries its identity and its conditions

## The problem

Release 0.4.0 listed a dozen ways in which a client library could make a write apply twice, pass a lost `WATCH`, or commit half of a `MULTI`.
A reviewer (a model) ran them with real libraries under the role `payments`: redis-py behind a proxy that dropped a reply overwrote an acknowledged `HSET` in 3 of 3 runs,
ioredis sent a transaction past its lost `WATCH` in 3 of 3, and committed only the second leg of a payment in 3 of 3. The ledger guide's own transaction, repeated
after its `HDEL`, replied `duplicate` and created the pending entry again.

In each case two histories give the server the same bytes at the same times, and need different results. The request lacks information, so the fix is to require it.

## Options

| Option | Result |
|---|---|
| Recognize re-sends and lost watches on the server | Built in 0.4.0: 3,000 lines, which still missed cases and refused valid writes. |
| An account that may `WATCH` must always `WATCH` | Inexact: a second `WATCH` hides the loss of the first. |
| A condition inside `MULTI` or `EXEC` | A reconnect can still split the `MULTI`. |
| Only a request id | A delayed first attempt still overwrites a later write. |
| A read token as the condition | Needs a version for every key, absent ones too. |
| **One command with an id and conditions, and a default role that refuses the rest** | Chosen. A wrong program fails on its first run. |

## How it is built

`ATOMIC` adds no stored format. Its record is that of `IDEMPOTENT`, with a digest of all its arguments.

Conditions are commands without a reply, queued ahead of the real ones. The alternative was to evaluate them in the handler. Then 20,000 conditions would have run on the
executor's goroutine even for a precomputed request. As commands they are prefetched, locked and precomputed by the code that does so for `EXEC`.

The role is checked in the router, so that a replica refuses before it redirects. `MULTI` itself is accepted and `EXEC` refused, because a refused `MULTI` lets its body run unprotected.
A refused `WATCH` aborts the connection's next transaction, which may have been pipelined behind it.

## During an upgrade

| Option at format version 4 | Result |
|---|---|
| Run `ATOMIC` on any new build | A retry can reach an old primary, whose `unknown command` looks like a final failure of a request that has committed. |
| Refuse `ATOMIC`, and apply the strict role at once | No transaction is possible until the last node is upgraded. |
| **Refuse `ATOMIC`, and keep the old role until version 5** | Chosen. Exactly one form works at any time. `TransferAtomic` tries `ATOMIC`, then `MULTI`, then `ATOMIC` again. |

Two details were needed for that to be exact. Nodes learn the version from the store and not from the log, so a new primary can be behind the old one. It therefore looks up the request id before it
checks the version. And a numbered request is checked only after its stored reply has been looked up: otherwise a gateway's retry of a committed `MULTI` would get `NOPERM`.

## Mistakes on the way

- A rollback empties the cached horizon of request ids. Advancing it after a failed `ATOMIC` would then have moved it back, and revived expired ids. It is loaded again first.
- A stored error was replayed as `EXECUTED` to a client with the other RESP version, which says the opposite of a false condition. Errors are the same in both versions, and are now replayed.
- A payment whose record is gone was not in the design's table. Beside a paid one it would have given `CONFLICT`, and behind a false condition `CONDITION`, although an earlier request may have paid. It now comes first, as `EXPIRED`.
- The first version did not store the refusal of an `issued_at_ms` in the future. A tester (a model) got `ERR` at 602 s ahead, and a payment from the same bytes 3 s later. That refusal is now stored, as is the one for format version 4.
  Such a record stays until its own time has passed. `UNCERTAIN` would have left nothing behind, but tells a program with a wrong unit of time to retry for ever.

## Order after a refusal

A client sends a deposit D, and later a payment P that spends it. D is refused, P executes and is declined for good, and then the retry of D pays. Can a server prevent that?

Take two clients that send the same bytes at the same times. The first has not read the refusal, and means P to follow D. The second has read it, and has dropped D or left it to another connection
of its pool; its P is independent. Reading a socket sends nothing, so the server treats both alike. The second repeats P after every refusal, and is owed a result at some time although D never returns.
The first, if it does not read for that long or its library repeats P by itself, gets the same result. Only a request that states its dependency, or a client that acknowledges refusals as `CASCADE.RESUME` does, tells them apart.
That holds for every cause of a refusal. The history stays linearizable, because D has no final reply and is concurrent with P.

| Option | Verdict |
|---|---|
| Store no decline while the connection has an unrepeated refused write | A pool repeats D elsewhere, and the connection then never declines again. It also covers only one direction: if D and P debit one account that can afford one of them, P is paid and the retry of D is declined. |
| Refuse every write until D is repeated on the connection | The same pool loses the connection for good. |
| Close the connection at the refusal | Libraries send the unanswered rest on a new one, before the application repeats D. |
| **Refuse the next 250 ms too, and let a condition state the dependency** | Kept. `TestRequestAfterRefusalIsDeclinedOnlyWithoutCondition` has both cases. |

## What stays

- `SETNX` and `SET NX` keep their replies, so the re-send of one that created its key reports that the key exists. Refusing that case would break every program that opens accounts idempotently.
- A plain write of the role `read_write` may have a reply of any size, as in Valkey. Through a gateway, its retry can still get `EXECUTED`.
- A late write without a condition executes. [That history is linearizable](bugs/departed-client-write.md), and `TestLateWriteIsLinearizableAndConditionStopsIt` has porcupine confirm it.
- Crafted keys with one hash can block a predictable payment key. A keyed hash would not help, because the same account can create that very key.

## Cost

Measured on 4 cores of a shared machine with a load average of 70, so differences below about 20% are noise.

`BenchmarkServe/payment/pipelined`, five alternating runs: 1,177 to 1,779 ns before (median 1,398), and 1,297 to 1,550 ns after, under the role `payments` (median 1,416).

`go test ./test/ledger -run - -bench Transactions -count 3`, with three voters, the controllers and the client on those cores, in transactions per second:

| Transaction | `ATOMIC` with one condition | `MULTI` | alone |
|---|---|---|---|
| One `TRANSFER` | 32,000 to 33,900 | 50,400 to 65,300 | 67,400 to 74,500 |
| Two `TRANSFER`s and an `HSET` | 19,600 to 20,800 | 34,800 to 36,100 | |
| Two `TRANSFER`s and 4,000 `HSET`s | 26 to 30 | 32 to 33 | |

A small `ATOMIC` reaches 55% to 60% of the rate of the unprotected `MULTI`. It looks up, stores and replicates a record that `MULTI` lacks; that was not profiled.
A lone payment should stay a `TRANSFER`.

## Under faults

On the same 4 cores, with the small topology and the default role:

- `cascade bench churn --duration 150s --rate 3000 --atomic-rate 300 --large-write-rate 0.5`, with 3 switchovers, 6 faults and 138 re-parents: no request failed, and 456,000 payments,
  45,676 transactions and 8 replicas were verified. The median payment took 6.9 ms, a small transaction 7.3 ms and a large one 142 ms. 0.5% of the payments waited over 50 ms.
- `cascade check` for 45 s with a gateway, and three switchovers, pauses and kills each: all promises held, under `payments` and under `read_write`. About 5,000 conditions were false in the first run.
