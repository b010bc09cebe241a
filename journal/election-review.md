# Reading the election against its logs

## Problem

Two of a million seeds changed their primary for no reason, and an earlier one stopped for good. Three production runs had gaps of 9, 3.5 and 2.1 s.
A model that had not written the ranking read it, and merged the voters' logs of those runs.

| cause of a change of primary | run 1 | run 2 | run 3 |
|---|---|---|---|
| step-down for slowness | 73 | 18 | 105 |
| silence, injected faults included | 48 | 42 | 81 |
| the primary's own request | 9 | 9 | 5 |
| first election or switchover | 12 | 14 | 32 |
| median from the decision to the first commit, with one candidate | 43 ms | 19 ms | 56 ms |

Split votes and circles were wrong guesses. Of these 448, 27 had a second candidate, 4 campaigns were abandoned, and 19 returned the role within 2 s.

## What was wrong

**A late tick hid answers.** The primary derived the start of a silence from its running time, which a late tick shortens, but stamped answers with the previous tick.
A commit that had ended also counted as unanswered for as long again. In both seeds the primary asked for a failover right after its last write had committed.
The first fix froze the timeout during a silence, since it had just fallen from 300 to 20 ms. That hid the symptom, and delayed the short timeout of a new primary, which a scenario caught.

**The voter that was furthest behind won.** Health ranked before lag, and one stall of 20 ms makes a voter unhealthy for a second. The winners were 82,000 and 181,000
transactions behind, for the gaps of 3.5 and 2.1 s. The logs do not show penalties, so that cause is inferred, and a scenario reproduces it. A full disk tied with such a stall too.

| option | why not |
|---|---|
| A voter that is behind never runs, as in Raft | The only current voter may be drained, or have a stalled disk. |
| Lag ranks before every penalty | A current voter with a stalled disk would run first for ever. |
| Rank by the number of failed attempts | Counts from an earlier outage would have to be caught up, at up to 4 s each. |
| The winner hands its candidacy to the owner of the best log | One more election, and one more path. |
| Lag ranks after a full disk and a failed candidacy, but before slowness | Chosen, and the only one built. Such a voter also waits 60 ms for each better one, since 6 ms is less than a stall. |

**Four members in two zones.** With zone c's voter removed, zone b held two of three electors. It was lost when that voter had been back for 5 s, and was 0.4 s from rejoining.

| option | why not |
|---|---|
| Never shrink from five to four | Without a voter of zone a or b, four members survive any zone, and five do not. |
| Add a returning voter at once | Membership would no longer mean that a voter has caught up, which rolling restarts rely on. |
| Keep the dead voter only if two equal zones would remain | Chosen. It extends the rule that kept a third member. |

While that voter is down, the shard no longer survives the loss of the primary together with a voter of the other zone. Status never promised that.
The same logs showed a winner removing a primary that had only stalled, although it needed a lagging voter either way, and then waiting 0.5 s. It now removes it only if that suffices.
A review found, by reading, what that costs. Of four members in two zones, two are lost for good while a third is being rebuilt. The winner then keeps all four, and cannot shrink later. That is not fixed.

**A lost disk's vote disproved its replacement.** The mark of a vote in a failed epoch looked like that of a later process on a rolled-back disk.

| option | why not |
|---|---|
| A disk ID in each mark, ballot and subscription | Three formats change, and an old mark store drops the field. |
| Ignore marks that the disk already knew | Only the failed candidate had this one. |
| Record each vote under every incarnation that it counts for | Exact, but up to 65 marks for one vote, and the old rule must stay for old marks. |
| A disk ID and a count of starts in the incarnation's name | Chosen. Names are opaque to 7024824, and a name without them keeps the old rule. |

A disk that is rolled back past two starts can still lose its vote a second time.

## Not measured

Half of the unplanned changes were step-downs, many at a latency of 20 to 30 ms, which makes no payment late. Slow time now counts in proportion to the excess, up to twice the timeout.
By calculation a full stall hands over 10 ms later. The simulator has no processor load, so it cannot show the gain.

## Cheaper seeds

150 seeds took 8.8 s. Syncing only written extents, and not parsing a ballot's configuration if it is the receiver's own, gave 7.5 s with identical statistics.
A profile-guided build took 250 seeds from 11.7 to 10.5 s. A heap of 40 MiB, meant to fit the cache, took 14.6 s. Each is one run on a busy machine.

## A gap that the test made

`TestRepeatedStalls` failed with a gap of 169 ms, although its logs showed a failover of about 25 ms. The one client on the successor writes every 50 ms, and two declined payments in a row counted as no write.
In 8 runs, all 14 gaps above 80 ms contained such a reply. With a further client whose writes cannot be declined, the longest gap of 8 runs was 68 ms.
