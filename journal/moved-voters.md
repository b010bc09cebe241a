# Moving a voter without weakening the shard

## Problem

A voter under another parent received only committed frames, so it had to leave the ack set. With zone c's only voter moved, the loss of
zone b stopped writes although three voters ran. A floor of four members, a rule that recalled voters, and three refusals in the planner only
limited the damage. The simulator excused it, because it judged by the ack set that the product had chosen.

## Options

| option | result |
|---|---|
| Forward frames down and acknowledgements up the chain, as MongoDB does | Not built. A failed parent would look like a failed primary, so detection and confirmation rounds would need a second path. |
| Keep the full stream from the primary, and add one from the parent | Exact and simple, but the move then relieves nothing. It is what happens before format version 3, and under a relay or reader. |
| Open a new stream to the primary when the parent is late | Not built. Each new stream resets what the primary knows of the voter, and uses up a spare connection. |
| Have the primary send a frame only if it is still unacknowledged after a tick | Not built. A parent that is always slow would add that tick to every commit. |
| Keep the stream to the primary, and switch its frames off while the parent keeps up | Chosen. Elections, suspicion and commits do not know that a voter has moved. |

## When does a parent keep up?

Measured on a small dev cluster on 8 cores of a busy machine with a shared disk, at 20,000 payments a second. Two of four followers were moved under the other two,
alternating with none moved. The most that this can save of the primary's traffic is about half.

| rule | traffic saved | median latency, moved less direct | pairs |
|---|---|---|---|
| The lag is checked at each heartbeat, and must stay within 2 ms for 500 ms | 32 to 47% | -0.4 to +0.2 ms | 3 |
| It is checked at each frame | none | -0.3 to +0.3 ms | 3 |
| 16 timely frames suffice | 3 to 9% | -2.4 to +4.1 ms | 3 |
| The voter's own fsync is added to the 2 ms | 21 to 33% | **+1.1 ms on average, higher in 8 of 10** | 10 |
| In place of that, both ends of a chain sync in the background (chosen) | 25 to 38% | -0.3 ms on average, -1.4 to +0.6 | 9 |

The first rule looked good, but with sparse writes a silent parent delayed one by 26 ms in the simulator. Checking each frame fixed that, and
showed that no real parent is free of outliers for half a second.

The fourth was a wrong guess. A stream's reader had meanwhile begun to sync the log itself, so a forwarded frame waited for an fsync at each hop. Allowing for that wait only passed it on to the commits.

The last row leaves out pairs after an unplanned change of primary, and two in which both sides had medians of 77 to 247 ms, whose cause was not traced.
With both parents paused for a second, so that every commit needed both moved voters, the slowest payment took 21 to 43 ms under the first four rules. That was not repeated under the last.

## Cost

A moved voter still needs a link to the primary, which sends it a small packet for each frame. A controller of the previous release warns that such a voter has not left the ack set.
