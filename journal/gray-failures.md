# Capped links, lossy links and a starved primary

## Problem

With the timeout of 15 ms, three impairments of the primary still made payments late. No impairment of another voter did. Two runs of 20 impairments at 40,000/s, on an otherwise idle virtual machine whose host withheld a fifth of the time:

| impairment of the primary | late payments at each | longest wait (ms) |
|---|---|---|
| Link capped at 5 MB/s | 5,265, 4,774, 3,687, 3,579 | 150 |
| 10% packet loss | 1,930, 2,726, 2,358, 1,677 | 114 |
| Stopped for 15 ms in every 25 | 0, 30,813 | 121 |

The target allows 2,400 in a whole run. Heartbeats pass on such links, so only the primary's own measure of slowness replaced it, at a commit wait of 70 ms.
The starved primary was sometimes replaced for its silence, and otherwise stayed.

## Options

The figures are single runs at 30,000/s, with five voters and the generator on five cores of a busy machine.

| design, each added to the one above | late at a capped link | at 10% loss | verdict |
|---|---|---|---|
| Before | 2,481 | 1,718 | |
| The primary hands over at its first overdue commit, if the voters report that they are fast | 3,596, 2,144 | 700, 81 | Kept, for lost acknowledgements. |
| Its pings name an overdue frame, and idle voters that lack it pre-vote | 980, 578 | 0 | Kept. |

The primary needs three crossings of its bad link: one ping starts the voters' measurements, another fetches them, and then it asks its target. Each takes 10 to 20 ms on the capped link.
The voters need one, and their pre-votes prove their own links.

| rejected without a run | why |
|---|---|
| Timestamps on heartbeats, so that silence counts from their sending | It needs an estimate of each clock's offset, and a link that queues each flow by itself barely delays heartbeats. |
| Overdue at 15 ms, whatever the throughput | It would gain about 6 ms, but a burst or a large frame would then cause elections. |
| Voters that measure their links all the time | It saves one crossing of three, and costs every healthy shard messages. |

## Wrong guesses

- The commit wait was taken from one sample at a time. A growing backlog then looks younger than it is, by the length of the previous sample. `Backlog` keeps a sample every 2 ms.
- The primary's use of processors was divided by the time in which it ran. A stopped primary would therefore look overloaded, which excuses slowness. That was found by reading.
- Adding up all lateness of ticks made idle simulated voters look starved by 15 to 29 ms in 100, and failed two scenarios. Only a stall of 5 ms that skips a tick counts.
- A primary counted its own disk as fast for its first 250 ms, even where the successor would need it. The earlier handover exposed that, in `TestPrimaryStaysWhileEveryQuorumHasSlowDisk`.
- Being twice as fast is not enough for a handover after one wait. On starved [separate machines](production-run.md#release-050) the voters reported 5 to 28 ms, and a handover took 25 to 80 ms.
  One run had 48 handovers of slow primaries on four shards. The successor must now report less than 5 ms.
- Even a quick handover was too eager at a wait of 20 ms. At 100,000/s on shared hosts, three such handovers coincided with 5,000 to 9,000 late payments each. The primary now waits for 30 ms. That step's gain was not measured.

## Result

One run of 20 impairments in 265 s, with the seed of the second run above, had 1,864 late payments in place of 42,174: 711 and 697 at the capped links, and 0 and 456 at 10% loss. The longest wait was 71 ms.
Its host withheld almost no time, which flatters the comparison. The starved primary was replaced with a gap of 16 ms; whether by the new measure or for its silence is not known.

What remains is the floor of this design. The frame waits 20 ms, the ping crosses the capped link in 10 to 20, and the election and first commit take 15 to 20.

Two more runs, while the host withheld about 11%, missed the target with 7,829 and 7,075 late payments. The links caused 1,060 and 1,034 of those. The rest is open:

- In one, reads of 10 ms on the primary made 6,769 late. Two such reads equal the limit of 20 ms, so it stayed, with little room for any other delay.
- In the other, a starved primary was replaced only after waits of 143 ms, and 5,782 were late. The short stalls take 100 ms or more to add up.

Three stall runs of 40 s beside those were 0.25, 0.20 and 0.004% late. They were not traced, and no earlier build ran beside them, so a regression is not excluded.

**Did the handover for slow links harm the stall run?** No. On an idle machine, alternating with the commit before these changes (1e4d744f), runs of 25 s with overlapping stalls were 0.40, 0.53 and 0.42% late against 0.45, 0.30 and 0.68%.
Both miss the target of 0.02%, with 29 to 41 changes of primary in a run. The cause of those late payments is not traced.
