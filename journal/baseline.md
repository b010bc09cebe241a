# The baseline

Commit **ba66cb3** is the first version in which the whole main job ran: the log, failover, the tree, the controller, the Redis Cluster
protocol and `cascade bench`, on a plain Pebble engine. Later versions are measured against it. Its data directories do not open in later
commits; it was never released.

## Its figures

On one machine with an 8-core primary and 1 ms links, three runs:

| figure | baseline |
|---|---|
| capacity | 66,000, 92,000 and 112,000 payments/s |
| highest rate at p99 <= 10 ms | 21,000, 27,000 and 36,000 |
| p99 at 40,000/s | 19.5, 9.8 and 8.9 ms |
| cores at 40,000/s | primary 3.8 to 4.6, voter 1.4 to 1.5 |

The churn run, with 29 nodes on separate machines, one run at each rate:

| rate | late fraction | p99 | worst write gap | result |
|---|---|---|---|---|
| 10,000/s, with TLS | 3.06% | 385 ms | 800 ms | all 6,020,000 payments read back, 29 replicas identical |
| 20,000/s, without TLS | 31.0% | 9.1 s | 721 ms | all 12,040,000 read back, 29 replicas identical |

At 20,000/s it kept up on average, but took many seconds to work off the backlog of a failover. So 10,000/s is the highest of the two
rates that it holds.

**Wrong guess.** A steady run of 15 s at 20,000/s had a p99 of 21 ms, which suggested that rate. It had 340,000 payments in storage, and the
churn run ends with 12 million.

## What changed the figures

The churn run on those machines went from the figures above to 1.58% late at 40,000/s at commit 2386c44, whose main difference is the storage
engine ([storage-layout.md](storage-layout.md)). [serving-pipeline.md](serving-pipeline.md), [batch-pacing.md](batch-pacing.md) and
[long-links.md](long-links.md) have the later changes. None of them lowered the late fraction, which is set by the wait for a silent
primary ([failure-detection.md](failure-detection.md)).
