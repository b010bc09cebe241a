# A restarted reader understated its lag during its first batch

**Found** by `TestRestartedReaderReportsItsLag`, which failed once in CI on a busy machine: the reader reported 2.7 s after 6 s of downtime.

**Cause.** By reading, and because 2.7 s is the transfer time of the first shipment. The engine shows each frame of a batch at once, but the node saved a frame's time only after the batch.
Until then the lag was the process's uptime. Only the status was wrong; reads use another bound.

**Fix.** The time of a batch's first frame is saved before it is applied.

**Test.** `TestLagIncludesAgeOfPartlyAppliedFirstBatch` fails without the fix.

**Cost.** One atomic store for each batch.
