# Independent check

A model that wrote none of the system listed the promises that clients can observe, compared them with `cascade check`,
added the missing checks, and ran it on separate machines during faults.

## The promises, and what checks them

| Promise | Source | `cascade check` |
|---|---|---|
| An acknowledged write survives, in order | P1 | yes |
| One primary acknowledges in each epoch; a deposed one's writes are never merged | P2 | yes |
| A replica shows a committed prefix, and does not go back on a connection | P3 | yes |
| A token read includes its write or is refused | P3 | yes |
| Writes resume within 30 s | P4 | yes |
| A re-parent does not stall writes | P5 | yes, in a run without other faults |
| Reads on the primary are linearizable | guarantees | yes |
| `MOVED`, `TRYAGAIN`, `CLUSTERDOWN`, `LOADING`, `STALE` and `OOM` mean "not executed" | guarantees | yes |
| A payment executes once, never overdraws, and keeps its token; a decline is stored | commands | yes |
| A connection's requests take effect in order | serving | yes |
| A replica read is at most `max_staleness` old | serving | yes, but it could miss; **fixed** |
| `MULTI` has one GTID and is atomic on every replica | commands | **added** |
| Hashes and sorted sets survive like strings | commands | **added** |
| `IDEMPOTENT` executes once, and every later primary repeats its reply and token | commands | **added** |
| `EXEC` aborts if a watched key was written | commands | **added** |
| A token that the history lacks is refused | commands | **added** |
| All replicas converge to the same state | operations | no: `cascade verify`, run after each check |
| Safe retries in the Go client | Go client | no: `cascade bench`, run beside the checks |
| Writes are refused while the rule is unmet | P4 | only as a lost write; `test/e2e` checks it directly |
| `CONFLICT`, `NOACCOUNT`, `OVERFLOW`, `IMMUTABLE`, limits, and Valkey's replies | commands | no: the tests of `command` and `test/compat` |
| A switchover fails no request; the gateway hides failovers; backups restore to a point | operations, clients, backup | no: their own tests, not on these machines |

The added checks share one workload. A transaction increments a string, a hash field and a score, each in `IDEMPOTENT`. The
three must be equal in every reply, and the value places that reply in the history that the payments define.

## Runs

Two clusters of 33 virtual machines took the same faults at the same time: five voters (8 cores) in three zones, three
controllers, a client, and 24 relays and readers (2 cores) at 70 and 140 ms with 0.1% loss. One had three shards. The other had
one shard and TLS. Power loss dropped the machine's unsynced writes. The data was kept from run to run.

```sh
cascade check --dir D --duration 150s --seed SEED --reparent-interval 2s --max-reparent-gap 0 &
cascade bench --dir D --shards 0 --rate 10000 --accounts 20000 --duration 140s &
# inject the faults, and wait for both
cascade verify --dir D
```

Run 4 had no `bench`. Run 6 used `--reparent-interval 300ms --max-reparent-gap 500ms`. Runs 1 to 5 switched over before most
faults, so that those hit the primary. Writes are summed over the four shards, and exclude transactions and `bench`.

| Run | Nodes' commit | Seeds | Faults | Acknowledged writes | Longest write gap | Result |
|---|---|---|---|---|---|---|
| 1, 150 s | 9eb5a8a | 71008, 71047 | Power loss: a voter; the primary and a voter; all voters; all controllers; all relays and readers; all controllers with the primary and a voter; two relays. | 349,049 | 11.2 s, with every controller and the primary down | held |
| 2, 160 s | 9eb5a8a | 72008, 72047 | 3 to 30% loss, with duplication and reordering. The primary cut off both ways, and each way. Its zone cut off. The home region cut off for 20 s. The primary and a controller paused for 15 s. | 387,860 | 0.73 s | held |
| 3, 150 s | 9eb5a8a | 73008, 73047 | Disks at 10 to 20 operations/s or 1 MiB/s. Clocks 1 h ahead and 30 min behind. The home region cut off. Full disks on the primary and a controller. The primary wiped. | 387,695 | 1.07 s | **3,805 stale reads** on three shards |
| 4, 32 s | 9eb5a8a | 74008, 74047 | The primary's clock 1 h ahead for 2 s, then the home region cut off for 17 s. The recorder was fixed. | 89,789 | not kept | **13,992 stale reads** on all four |
| 5, 125 s | 84f720f | 75008, 75047 | Run 4's faults. Power loss inside a partition, under packet loss. A pause with another primary's power loss. All voters separated, then powered off; the primary returned last. | 279,539 | 18.0 s | held |
| 6, 30 s | 84f720f | 76008, 76047 | Only re-parents. | 88,085 | 35 ms in a re-parent | held |

No run lost, repeated or reordered a write, and no process panicked. `verify` found no difference. It failed in runs 2 to 4 on the
larger cluster, because one reader's machine had vanished after run 1. The cause is unknown; its neighbours' processes used under 200 MB
each. Its empty replacement matched after run 5.

In run 5 the voters were down for 11 s. The election then waited its documented 5 s for the old primary, although four of five
voters had replied. A node or controller that met a full disk exited with the error, and recovered when restarted with free space.

### Repeated after the last fixes

A model that wrote part of the system ran the same checker on three fresh clusters of one shard with TLS, `bench` beside it, and `verify` afterwards.

| Commit | Seeds | Faults | Acknowledged writes | Longest write gap | Result |
|---|---|---|---|---|---|
| 7d2f407, 150 s | 77008, 77047, 77080 | 5% loss, duplication and reordering on a voter. Power loss: two voters; all voters; all relays and readers. A pause, the primary's zone cut off, and kill -9. | 285,891 | 6.1 s, with all voters down | held |
| 812e0c1, 110 s | 78008, 78047, 78080 | 10% loss on a voter. A pause. Power loss of all voters and controllers. A one-way partition and kill -9. | 194,757 | 8.5 s, with all of them down | held |

With seed 78080 the pause cost 2.5 s and an extra epoch, against 0.36 s with the other two. One voter was losing 10% of its packets at the time. The cause was not traced.

## Findings

**A corrected clock left replicas serving stale reads.** The primary's stamps were ordered by its wall clock, so it sent
`max(now, previous + 1 ns)`. After a jump forward and back, every stamp was an hour ahead until the epoch ended. Replicas that were
cut off never replied `STALE`, although all clocks were right by then. The simulator injected clock jumps, but
did not check staleness. Stamps now have an index for their order (`TestCorrectedClockRestoresStalenessBound`).

**The recorder could hide that.** Run 3 reported nothing on the fourth shard. Reads without a token shared a connection with token
reads, which wait on a replica that is cut off, so they were answered only after the partition. They now have their own
connection. Run 4 shows the same nodes failing on every shard.

**The recorder made write gaps of its own.** Run 2 had gaps of 0.4 to 0.6 s at times without a fault, on three shards at once. The first
guess was a voter rejoining the ack set. The times grew by a factor of 1.23, as a Go slice does: `append` copied the whole record
under the clients' lock. A longer run would have failed P5 falsely. The recorder now appends to chunks.

**`verify` was refused during a brief election.** `TestRandomFaults` failed once that way on one machine, with every promise held.
The controllers had just restarted, and the primary re-elected itself in 25 ms. The operation's step already waited up to 2 s for a
primary, but the check at submission did not, and was removed.

## As a new user

From a fresh clone on two cores, `go test ./...` passed in 4 min 5 s. The demo, its suggested commands and the rehearsal in
[deployment.md](../docs/deployment.md) worked as written. The README did not say that the demo's cluster stays up only on a
terminal. The systemd units were not tried.
