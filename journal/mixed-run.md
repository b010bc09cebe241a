# The mixed run

The target is that at most 0.01% of payments are late. **Every run with faults missed it.** Each row is one run, so differences below a factor of about ten in the late fraction may be noise.

All runs: four shards at 10,000 payments/s each, 250,000 accounts a shard with a hash tag each, TLS, one gateway, 50 default go-redis pools, and one 32-core AMD EPYC virtual machine with one disk.
The nodes have 24 cores, and the gateway and the load generator the other 8. `voters` is 5 nodes a shard and `regions` 11. The full topology of 29, and a run of 600 s, were not tried.
The last column is the time for which the virtual processors waited for the host's.

| build | topology, disk | between shards | run | p50 / p99 (ms) | late (%) | wait (cores) |
|---|---|---|---|---|---|---|
| aab003ab | regions, no pinning | 80% | mixed, 150 s | 4,030 / 13,304 | 88.5 | 0.5 |
| 060bd601 | regions | 80% | mixed, 150 s | 19,268 / 39,322 | 97.7 | 1.3 |
| 060bd601 | voters | 0% | steady, 12 s | 10.6 / 25 | 0 | 1.5 |
| 060bd601 | voters | 80% | steady, 12 s | 44 / 130 | 40.1 | 4.7 |
| 060bd601 | regions | 0% | steady, 12 s | 13.7 / 35 | 0 | 1.3 |
| 060bd601 | regions | 80% | steady, 12 s | 28 / 69 | 3.3 | 0.5 |
| 060bd601 | regions, tmpfs | 80% | steady, 12 s | 14.1 / 42 | 0.47 | 0.6 |
| 060bd601 | voters | 80% | mixed, 90 s | 23 / 94 | 6.1 | 1.5 |
| c2502f02 | voters, tmpfs | 80% | mixed, 90 s | 9.9 / 293 | 2.8 | 2.4 |
| c2502f02 | voters | 80% | mixed, 90 s | 17.4 / 38 | 0.34 | 0.4 |

The final check of every balance passed in all runs but the first, which was stopped before its check had finished.

## What was learned

- **The first guess, too many connections, explains only the errors.** Without pinning, each pool sized itself for 32 cores, so 50 pools could open 16,000 connections to a gateway that accepts 10,000. 1.3 million payments failed, the last one
  with a timeout of its connection attempt. With 4,000 connections none failed, but the run still delivered only 30,600 of 40,000 payments/s.
- **The disk is the likely limit.** It was busy for 70 to 96% of each run's time, start-up included, and took up to about 480 MB/s. With 80% between shards the nodes wrote 2.1 times the bytes, and a primary shipped 31 MB/s instead of 12.6.
  On tmpfs the same load had half the median latency.
- **Fewer bytes seem to help.** c2502f02 writes a frame's outbox entries once for each channel, and a primary ships 22 MB/s instead of 29.5 in the mixed run. The host was also quieter, so the gain by itself is not known.
- **Failovers are not the main cause.** In the last run their gaps were 30 to 43 ms, and 12% of the late payments coincided with the start of a fault. 71% came in the 10 s after a failed host had returned,
  when its four voters catch up on the same disk. With a median of 17 ms, little slack is left below 50.
- The gateway took about 50 µs for each payment with 80% between shards, and 45 µs with none.

Next: log fewer bytes for each payment, and measure on separate disks. Even then a failover gap of 35 ms plus two commits is at the limit of 50 ms, and a shard's failover delays the payments to it as well as those from it.
