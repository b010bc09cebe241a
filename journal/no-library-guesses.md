# Deleting the guesses about libraries

**Problem.** Stock libraries re-send a write after a lost reply, and some go on with a transaction after losing its `WATCH` or its `MULTI`. Release 0.4.0 tried to notice that on the server:
`replayguard` remembered each plain write until the client's kernel had read its reply, the shard stored markers of watched keys, nodes forwarded the watches of two libraries, and eleven flags named libraries.
That was about 3,000 lines. Testers (models) still found 9 ways past it, and 5 ways in which it refused valid writes.

**Why no guard can be exact.** A re-send and a new write are the same bytes at the same times, and need different results. So are a transaction that never had a watch and one that lost it.
The files in `bugs/` have each proof. The request lacks information, so the default role now requires it in the request: an identity, and the conditions.

| Option | Verdict |
|---|---|
| Keep the guards for `read_write` | All their code and false refusals stay, for accounts that are told that they are protected, and are not. |
| Keep only the forwarding of `WATCH` | It existed because `ClusterClient.Watch` of go-redis returns nil after its last `MOVED`. That is the same with Valkey, and no program under the default role can call it. |
| Delete everything | Chosen. `read_write` means what Valkey means. |

**What stayed, because it needs no guess.**

- A refusal extends to the rest of its burst, and an `EXEC` whose watch was on a former primary replies null.
- A write of a closed connection is refused if it would overwrite a later one. It names no library, and errs only towards a refusal.
- Every second refusal in an outage is a `MOVED` to the same node, which any cluster client answers by reloading the topology.

**One rule had to become general.** valkey-go follows the `MOVED` of an `EXEC` without the rest of the transaction, so only that library got `MOVED` while queueing, as Valkey sends it. Giving that to everyone at once would have ended the forwarding of transactions.
The node now decides at each queued command whether this connection is the next to be redirected, and otherwise forwards the `EXEC` unconditionally. A write that the role forbids is never redirected while queued: `valkey-cli -c` would send it to the primary outside its `MULTI`.

**The gateway's shutdown** used the guard's idea of where a pipeline ends. It now closes a connection where every request is answered and no transaction is open.

**Evidence.** `test/compat/contract_test.go` runs each former loss and wrong answer with go-redis, valkey-go, ioredis, node-redis, redis-py, its asyncio client and valkey-cli. A proxy in front of two gateways drops a reply, resets, stalls or holds a request, while another client overwrites the value.
About 3,300 lines of tests went with the guards. Most imitated a library's bytes instead of running it.

**Stored markers** of 0.4.0 stay in storage under a reserved key. They are bounded (4,097 elements for each account), and nothing reads them.
