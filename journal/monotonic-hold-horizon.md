# A hold horizon that gains only elapsed time

[Holds](holds.md) end when a committed horizon reaches their deadline. Three earlier fixes had each patched one way in which the deadline's clock and the horizon's differ, and testers, which are models, [found two more](bugs/holds-end-early-or-late.md).
A timeout is a duration, so it needs no date at all. The horizon now gains only a primary's monotonic time, and a deadline is the horizon plus the timeout.

What remains to decide is how much a new primary adds for the time since its predecessor's last write. Too much ends a hold early, and too little is lost for good, at every failover of a hold's life.

| Option | Verdict |
|---|---|
| Nothing | Safe, but each failover loses its gap and up to 500 ms. `TestHoldAgesThroughFailovers` has ten, and its mutant shows the loss. |
| The voters' clocks, after an exchange in the new epoch | Built first for shards before format version 6, as never early. That was wrong: after `move-region` the new voters have exchanged, and agree on a later time. It is also late by any difference between the steady clocks of a bare majority. |
| The time since storage applied the write | Not built. A primary that loses its majority leaves its last writes uncommitted, so a successor would lose the whole outage. |
| The last applied horizon plus its age, if a later write is unapplied | Not built, since it is unsafe. The later write may be another primary's, which has lost time and placed holds on that scale. |
| The time since the write's frame reached this process | Chosen. The element names its GTID, and the executor keeps the arrival times of the log's last 128 steps of 10 ms. |

That alone lost the outage too, as a tester, which is a model, [found](bugs/partition-extends-holds.md): a primary that is cut off writes the clock again, and its successor gets that frame only when the partition ends.
So each write also names an *anchor*: an earlier write of its epoch that had committed, and the most time that has passed since that was built. The successor takes the earlier of the two dates.
An anchor only dates the last write. It does not reuse an earlier horizon, so it stays safe if a primary has lost time between the two.

Only a frame of the same epoch dates the write. A frame of a later epoch seems to, but a deposed primary can write after it, and a third primary can still commit that write.

A process that has restarted counts from its start. So a stop of all voters delays the live holds by its duration, as the manual has always allowed. Making that up would need the wall clocks again.

## The activation

A primary of 0.5.0 raises the horizon to the voters' clocks, so the new rule needs format version 6. Until then deadlines stay on the scale of those clocks, and the horizon follows them no faster than a steady clock can run, for which each deadline allows. No jump ends a hold.
Never following them would be safe too, but after an outage of 10 minutes every new hold would be that late until the activation.
The horizon becomes monotonic with the first write in version 6 that knows the voters' clocks, since before any exchange it starts at 0. The element itself says which rule applies.

A monotonic horizon needs no other voter's admin port, so `cause=clock` no longer occurs.

## The simulator

Its nodes now save their steady clocks, wait for silent voters, and follow the real schedule. The oracle allows no earliness under any clocks.
Beyond the promised 2 s it allows only the time that a write of the clock took to reach the process which made the next one. Before, it allowed the spread of all wall clocks, which is often an hour.
