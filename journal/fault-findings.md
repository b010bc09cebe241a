# Checking the promises from outside

The simulator checks the protocol, with models for the executor, storage, sockets and etcd. Nothing checked the assembled system
against what clients see. The checker and the fault tests were written by a model that had written none of the system.

## How the checker decides

| option | result |
|---|---|
| Porcupine over the whole ledger | Not built: six shared accounts cannot be partitioned, and a stall makes thousands of operations concurrent. |
| Porcupine on registers, 64 operations each, with dominated operations removed first | One pipelined register was undecided after 60 s, at only 5,000 operations/s. The reduction did not help, because pipelined intervals overlap without nesting. |
| Porcupine on registers with 6 writes each, and reads spread over the last 4 | Kept. Recording 8 s at 20,000 operations/s and checking it takes 10 s in all. |
| Order from the GTIDs in the payment records, then one pass that gives each reply the shortest prefix that explains it | Kept for everything else. It is O(n log n), and also covers replica reads. A wrong GTID cannot hide a violation, because the order must still agree with real time and with the balances. |

Clients connect directly, not through the emulated links, so they reach both sides of every partition. Attached clients send without
waiting for replies. A client that waits has only one request on a paused primary, sent before the failover, which cannot be stale.

One false alarm: the checker applied a connection's order to a declined payment. Two connections had sent it 0.2 ms apart, and the
later one executed it. Connection order now binds only an acknowledged attempt.

## Does it catch anything?

Besides 32 doctored records, six faults were put into the real binary with `go build -overlay`:

| mutant | test | result |
|---|---|---|
| acknowledge before fsync | incident 6, all nodes | 296 violations of P1 |
| ship and apply uncommitted frames | incident 12 | 31 of P3, and the restored backup had the discarded write |
| `READAFTER` ignores its token | incident 15 | 281 of P3 |
| `TRYAGAIN` in place of `UNCERTAIN` | random faults | 56 refused writes took effect |
| the primary alone satisfies the rule | incident 5 | the isolated primary answered |
| reads skip the confirmation of the epoch | incidents 1, 5, 9 | **missed** |

The miss was a wrong guess that more load means a harder test. Under load a deposed primary always has a write that cannot commit,
and its reads wait behind that write. `TestIncident09IdlePrimaryServesNoStaleRead` stops the load first, and catches the mutant.

## Findings

No run broke P1, P2 or P3. These failed and were fixed:

1. **A re-parent over a slow link never completed.** A child gave a new stream 1 s to answer, and opening one takes two round
   trips, or three with TLS. With 800 ms of delay the reader retried for the whole 2 minutes of the test. A replica behind a congested
   link could likewise never have reconnected. The wait is now 3 s, except in the first search for a parent, where
   a dead node must not delay the next choice. The same test now takes 3 s.
2. **`cascade verify` hung after a discard.** A restarted node skipped checksum frames up to the sequence at which its log had
   ended, to avoid repeating old scans. After a discard, new frames reuse those sequences. On an idle shard the request then waited
   forever for a later frame. The node now compares GTID sets, and reports a missing checksum at once. Found by incident 11.
3. **Two dev clusters chose the same ports.** A range was probed, and bound only later. It is now reserved for the life of the process.

Three tests were wrong as first written:

- The lagging relay's delay also applied to the controllers, which called the relay unreachable and refused the move. It now applies only to nodes.
- A search of the logs for `errant` matched an ordinary start-up line.
- Incident 11 expected snapshots. Forged frames that were never applied, and are older than the new epoch, are discarded by F6
  instead. The test now expects no snapshot, and still that `cascade inspect` shows them.

A model that made none of these three changes reviewed them, and the final form of incident 11's test. Each keeps its assertions, and
`TestErrantTransactionIsAuditedAndRepaired` covers the snapshot that incident 11 no longer expects.

The tests that forbid a failover (incidents 4, 19, 22 and 23, and the flood) were written with `failure_timeout` at 1 s. On a machine with a
load average above 100, a primary can stall for longer than the default 300 ms, and a failover is then correct.

## Runs after the fixes

All on one machine with 32 cores and a load average of 100 to 240.

| run | result |
|---|---|
| the whole suite, with seeds 3 and 5 | passed in 142 s and 253 s |
| `test/e2e` three times on 2 shared cores, and twice under the race detector | passed; 59 s a run on 2 cores |
| `TestRandomFaults` with seeds 1, 2, 11, 21 and 22, for 40 to 100 rounds | 18 runs, 808,271 acknowledged writes, 750 epochs with writes, no violation; longest write gap 5.2 s, faults included |

Two more random runs did not finish: one met the port conflict, and an outer timeout ended the other.
