# Comparing with PostgreSQL, MySQL, Valkey and etcd

## Problem

A ratio means little unless both sides get the same payments, cores, links and durability, and the peer is tuned
by someone who wants it to win. The figures are in [docs/performance.md](../docs/performance.md).

## Choices

| Choice | Alternative | Why |
|---|---|---|
| One load generator for all | `pgbench`, `sysbench`, `valkey-benchmark` | Only `pgbench` of these has an open loop, and none checks balances. |
| A commit waits for 2 of 4 replicas | 1 of the 3 distant ones | It is Cascade's `majority` rule. With one replica in the primary's zone, both wait for one distant fsync. |
| A proxy built from the dev cluster's delay line, set to 0.9 ms | `tc netem` | It needs no privilege and is the code that delays Cascade. The 0.1 ms pays for the proxy's extra hop. |
| 16-byte binary ids in SQL | 32 hexadecimal digits, as in Cascade's keys | Smaller indexes favour the peers. |
| etcd 3.7 built from its module | conda-forge's 3.4 | It is the version that Cascade embeds. |
| Failover drivers that try another node after 50 ms | Stock clients | A stock client's timeout would be measured instead of the peer. |

The numbers of connections and pipeline depths (`systems` in `bench/peerbench/database.go`) come from short sweeps
made before Cascade was written and were not swept again. With a Zipf destination, the hottest account takes 6.5%
of the payments and stays locked for a whole replication round trip, so plain PostgreSQL and MySQL gain nothing
beyond 32 connections.

## What mattered

- **PostgreSQL's commit barrier** raises capacity from 5,300 to 51,000 payments/s, because locks are released
  before replication. It is the peer to beat at low latency: 16,000 to 22,000/s at p99 <= 10 ms.
- **Valkey** has the highest capacity, 53,000 to 83,000/s, but its p99 lies between 9 and 16 ms from 5,000 to
  20,000/s, so its highest rate at 10 ms (5,200 to 12,500/s) is mostly noise.
- **etcd tuned to Cascade's 300 ms timeout** has gaps of 0.28 to 0.41 s in five runs and 0.97 s in the sixth.
  The 1.1 s that was known beforehand is its default of 1,000 ms. Against a silent failure a tuned Raft group is
  therefore as quick as Cascade; Cascade's lead is after a crash, where it acts on the closed connection.

## What failed

- On the shared development machine (load average 25 to 30) the same scripts gave 3,700/s for the commit barrier
  and no passing rate at all for Valkey. Those runs were discarded; the published figures are from a machine that ran nothing else.
- Four concurrent `pg_basebackup` runs each force a checkpoint, and one removed a WAL segment that another still
  needed, despite replication slots. `wal_keep_size` fixed it.
- conda-forge's PostgreSQL does not find its files after its directory is moved. The start script links the old path.

## Calibrating the closed loop

Cascade's first capacity runs kept 4,096 payments in flight and gave 320,000 to 461,000/s. An open loop at
700,000/s then achieved 541,000/s, so the closed loop had been the limit. It now keeps 16,384 in flight.

## A result that was the host

The final pass gave 28,000, 27,000 and 187,000/s at p99 <= 10 ms, where an earlier commit had given 118,000 to
251,000. A regression was the first guess. Alternating the two commits on a quiet host gave 239,000 to 293,000/s for
both. In the slow pass the virtual cores had waited up to 85 s a round for the host's. That pass also had the deeper
closed loop and longer steps, so more unwritten data; the two causes were not separated. The search is fragile in
any case: it never returns above a rate that failed once.

## The baseline

Commit ba66cb3 is the first that ran the whole system, with every key in Pebble. Its capacity was 66,000 to
112,000/s, its highest rate at p99 <= 10 ms 21,000 to 36,000/s, and a voter took 1.4 to 1.5 cores at 40,000/s.

## The same concurrency

The first comparison gave Cascade 16,384 payments in flight and the peers at most 4,096. `compare.sh` gives all the same. The peers' scripts needed two changes: valkey-go's pool
silently stopped at 1,024 connections, and the SQL servers allowed 600 and 1,100. Valkey gained from the deeper pipelines (87,000 to 95,000/s against
53,000 to 83,000), and PostgreSQL lost (37,000 against 51,000).

Pipelined for 20 s, this release gave 349,000 to 418,000/s and the first 364,000 to 506,000. The median latencies differ by only 9%. Every run below 420,000, of either
release, had a p99 over 110 ms, and the two others 53 and 73 ms. That suggests stalls of the disk that five voters share, but was not confirmed, so a regression
is not excluded. Two later attempts had hosts that withheld up to two thirds of the processor time. In the one that is not published, at 16 x 128 and 500 x 1, Cascade gave
123,000 to 225,000 and 32,000 to 109,000, Valkey 30,000 to 46,000 and 15,000 to 27,000, and the commit barrier 42,000 to 51,000 and 6,700 to 12,000.
