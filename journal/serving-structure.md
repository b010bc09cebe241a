# One owner for how a request runs

**Problem.** A reviewer (a model) counted nine ways in which a request could run, chosen in five files. The executor wrote `MOVED` replies, knew addresses and the retry behaviour of go-redis, and called back into forwarding.
The node and the gateway each had a connection, an output, a quota and a rule for the order of requests in flight.

**Outcomes.** The executor now reports `Committed`, `NotExecuted` with a reason, or `Uncertain`, and `server/refusal.go` has every reply.

| Option | Verdict |
|---|---|
| A result object for each request | Allocates or copies on the path of every payment. |
| Replies in one buffer, and a list of failures with offsets | Chosen. A group without failures costs one comparison. |

Forwarding needs the executor to hold back a connection's later requests, even if the node is elected again. The executor suspends the stream itself before it returns a group, and the owner ends the suspension. An owner that forgets stalls its client, and never reorders it.

**Paths.** The review asked for one function that also returns `Inline`, `Background` and `Forward`. `chooseExecutionPath` returns only the replica read, the snapshot read and the executor, because the others cannot be known when a request arrives.
Whether a request is large shows only once its values are fetched, or once an inline attempt has touched 256 members. Whether it is forwarded is known only after the connection's earlier requests, which may be in frames of unknown fate, have their outcomes.

**The front end.** Both servers now use the node's quota. The gateway's own had reserved 8 MiB for every request above 64 KiB, and closed the connection after waiting 1.75 s for it, to pre-empt a library's timeout. That no longer needs pre-empting.
One difference stayed as an option: a gateway's client may always hold 32 KiB, because replies that it cannot predict can exhaust its budget.

The two queues of requests in flight were not merged. The gateway's has several shards, lent connections and timeouts that restart; a former primary's has one shard, and redirects what it has not sent. They share `SendOrder`, the rule that decides whether a retry keeps the order, and the `Output`.

**Cost.** None was measurable, on a shared machine whose load average was 25 to 68. Runs alternated between the commit before the guards were deleted and the one after this change.

| Measurement | Before | After |
|---|---|---|
| `BenchmarkServe`, pipelined payments, ns (median and range of 6) | 1,370 (1,060 to 1,493) | 1,410 (1,356 to 1,570) |
| Unpipelined payments | 11,230 (9,893 to 11,790) | 11,350 (10,606 to 12,327) |
| Small `GET` | 758 (716 to 785) | 691 (565 to 791) |
| Share of a profile in `server` and `frontend`: pipelined, unpipelined | 7.3%, 4.5% | 7.5%, 3.8% |
| Gateway on one core, payments a second (3 runs) | 141,000 to 148,000 | 128,000 to 220,000 |
| Its processor time for 4 s at 15,000 a second | 1.74 to 1.93 s | 1.75 to 2.05 s |
