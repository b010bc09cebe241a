# Re-parents that always complete

**Problem.** In churn runs, 5 to 14 of 120 re-parents failed. The benchmark kept only the last error, so the causes come from reading the code.

| cause | change |
|---|---|
| A running move was validated again at every check, and failed once its node or parent had been down for 2 s. | It is validated when requested. Afterwards a failure only delays it. |
| The moved voter was elected meanwhile. | That completes the move. |
| The benchmark asked for cycles, since it looked only one level down. | It follows the planned tree, and lists every refusal. |
| Concurrent moves of voters were all accepted. | A move had to leave four voters in the ack set, until [moved voters stayed in it](moved-voters.md). |

Queueing a voter's move until the ack set allows it was rejected: it could take effect hours later.

A move also waited three times or more for a poll of every node, so at least 420 ms with a region 140 ms away. It now polls only
the nodes involved. With 29 nodes on one busy machine, through five failures and two switchovers, 109 of 110 moves succeeded and
one, of a node that had just become the primary, was refused. The median was 323 ms, since most moved nodes are 70 or 140 ms away.

## Gaps on a shared disk

Fault tests had gaps of 101 to 292 ms between writes while other programs used the disk, with and without a move. The longest came before its test's first move, and
[28 further runs beside an fsync probe](bugs/scheduling-stall-deposes-primary.md) had none above 49 ms. So that the disk caused those gaps is likely, but not shown.

That a disk can cause them is a limit of any system. P1 must survive a power loss of all voters, so an acknowledgement follows an fsync on enough of them. If the voters share a disk, and its fsyncs
stall for a time, no acknowledgement falls into that time. Spare voters help only on disks of their own. The guarantees state this beside P5.
