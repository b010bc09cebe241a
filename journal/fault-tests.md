# Fault tests with a 20 ms election timeout

## The problem

Six fault tests forbade a failover, and set `failure_timeout` to 1 s so that a busy machine would not cause one. With the default
they test what users run. But on 32 cores at a load average of 70 to 270, nearly every test saw one to six unprovoked failovers, and write
gaps of 100 to 250 ms with no fault in effect. The 100 ms limit during re-parents then failed in three tests, although the gaps outside the
re-parents were as long.

## Options

| option | result |
|---|---|
| Keep a long `failure_timeout` | Tests a configuration that nobody should run. |
| Accept any failover | Cannot show that one bad link, or a burst of reads, changes nothing. |
| Repeat a scenario if the log names a cause of the failover | Written, and dropped unrun: each false alarm raises the timeout, so a scenario that causes short stalls would pass on its third run. |
| Monitor the host; raise a run's limit by its longest stall | Passed, but one stall excused every gap. The first release passed the 150 ms limit with a gap of 234 ms, beside a stall of 50 ms. |
| Monitor the host; excuse only the gap or failover that a stall overlaps | Chosen. |

The monitor shares the disk and the processors with the cluster, so a node that saturates them can excuse itself. Tests that limit a delay
therefore also run apart from the others, and the benchmarks remain the measure of the gaps.

## What the tests found

- With `failure_timeout: 2s`, a pause of 1 s caused a failover. After a second of silence a voter asks for a new stream. The resumed primary
  closed the old one, and the voter took that for its death. Ignoring the close while the new request was open did not help: the old stream
  delivers first, so the voter has already cancelled that request. The old stream now remembers that it was superseded.
- A voter that was the only one in a second zone, and needed a snapshot, delayed writes by 6.2 s instead of 0.2 to 1.2 s. An election had
  added it to the ack set. Installing the snapshot gave it a new incarnation, which waited 5 s for witnesses in an isolated region.
  A running process now keeps its incarnation across a snapshot.
- The test of an old copy of a disk compared incarnations, and could no longer fail once every start took a new one.

## Figures

Single runs on the same loaded machine, at 1,000 operations/s.

| fault | first release | elections among the voters |
|---|---|---|
| primary lost, with dead controllers or a NOSPACE alarm | no write in 30 s | gap of 16 to 80 ms |
| primary with 400 ms fsyncs | stays; median 760 ms | handover after 0.36 to 0.38 s, once 2.6 s |
| primary with 100 ms links | stays; median 104 ms | handover after 45 to 200 ms |
| primary with 10% of its processor time | stays; median 65 ms | handover after 45 to 200 ms |
| two of three zones return from a power loss | 8.4 s | 0.8 to 1.7 s |
| the only voter in a second zone needs a snapshot | 2.8 s | 0.2 to 1.2 s |

# Without repeats or scaled limits

The monitor hid faults of the product: the flood test had an unprovoked failover in five of five runs, and passed. It is gone, with the repeats and the scaled limits.
Each cluster now runs on cores that no other cluster of its test binary uses. Counting cores without pinning had let one busy cluster delay all others. The disk is still shared, and
a stall of the whole host can still fail a test that forbids an election.
