# From 64 shards to 256

## The question

Does `split-shard all`, run twice, take 64 shards to 256 under payments between shards, with every balance right? With three voters a shard that needs 768 processes. On four cores, [about 100 had stalled](split-operation.md#many-splits).

The load was 3,200 payments/s from one Go client, 80% of them to another of the first 64 shards, between 128,000 hash tags. [performance.md](../docs/performance.md#from-64-shards-to-256) has the commands.

## Too few machines

The first attempt had 18 machines of 8 cores, so 43 nodes on each at the end. I had sized it by an idle node, at 4% of a core. The build was e13cca2d.

| | |
|---|---|
| 64 to 128 shards; 128 to 256 | 25 s; 448 s |
| Late; failed after a minute of retries; longest wait | 87%; 6,456 of 960,000; 70 s |
| Failovers in 7 minutes | 9,025 |
| Final check | It timed out on pending payments, so **the balances of this run are unchecked**. `verify` failed on 12 shards, of which those that it listed had no working primary. |

The machines stayed saturated after the load had ended. TLS handshakes took 29% of the nodes' time, and they came from the streams between shards:

- A new primary dialed every voter of every shard, 765 at the end, and did so again in each of its epochs.
- Every other shard dialed the new primary. If it had none for 200 ms, they dialed all its voters, and closed those streams as soon as one had won.
- That burst delayed the primary's heartbeats, so the voters elected again. The 32 nodes of one machine won 108 failovers in the first minute.

The first two are read from the code and the profile. The third is inferred: primaries were often deposed within a second of their election.

I restarted all nodes on that data with two builds, without load. Neither ended the elections at that density.

| build | failovers a minute on one machine | idle (%) |
|---|---|---|
| e13cca2d | about 70 | 2 to 9 |
| A primary keeps its streams for a minute after its epoch, and opens at most 50 a second to voters that are no primaries | about 65 | 1 to 15 |
| The same, and every stream stays open for a minute after it was last needed | about 55 | 5 to 26 |

With the second, handshakes still took 38% of the time. That led to the third, with which a machine had up to 35,000 sockets.
So a node of such a fleet needs more than a fifth of a core, and the fleet does not recover by itself from having less. The deployment that the other runs assume gives it two.

## 66 machines

Each had 11 or 12 nodes. The builds took turns on the same machines, in the order after, before, before, after. The first two runs lasted 110 s, and the others 80.
The hosts withheld 4 to 7% from the median machine, and 37 to 50% from the worst. Two pairs were run, and not three, since each took 40 core-hours.

| | before | after |
|---|---|---|
| 64 to 128 shards (s) | 6.7, 7.9 | 7.4, 10.0 |
| 128 to 256 (s) | 23, 25 | 23, 29 |
| Late with 64 shards (%) | 0.34, 0.13 | 0.36, 0.16 |
| During the first round of splits | 0.66, 1.5 | 0.50, 1.3 |
| During the second | 3.2, 7.8 | 3.5, 2.4 |
| With 256 shards | 8.8, 10.7 | 2.7, 1.4 |
| p99 of the run (ms) | 651, 659 | 83, 59 |
| Longest wait (ms) | 4,817, 5,046 | 926, 852 |
| Failovers and handovers of all shards, with their first elections | 1,803, 1,235 | 2,188, 757 |

No payment failed. Each run read back every payment and every balance, and all 768 replicas matched their primaries.

**The change shortens the waits, and has no proven effect on the number of elections.** Those follow the hosts: a shard with three voters and a timeout of 15 ms elects whenever its primary's machine stalls.
"After" has all three parts, and they were not measured one by one on these machines.

Its price: a new primary whose routes name a dead primary of another shard finds that shard's winner at 50 streams a second, beyond the first 64, unless the store tells it first. With four shards nothing waits.

| not built | why |
|---|---|
| Every voter keeps streams to all voters of all shards | A failover would need no handshake, but 256 shards of five voters would have 1.6 million streams. |
| One connection for each pair of machines | It would end the growth with the square of the shards, but each node is [a process of its own](one-process-per-member.md). |
| A limit on the handshakes in progress | A paused or silent voter would hold its share for 5 s. |

`cascade reconcile` had compared 63 and 78 of the 256 shards when the first two runs stopped it, within 40 s. It never ran to its end at that size.
