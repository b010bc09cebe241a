# Timeouts that a slow quorum can meet

## Problem

A tester, which is a model, gave one needed voter fsyncs of 2 s and killed the primary's zone. The three survivors elected in a loop for 38 to 50 s.
A log sync is two fsyncs, and both a campaign and a blocked primary gave up after 4 s, whatever they waited for. Reading found more of the kind:

| fixed timeout | stopped |
|---|---|
| 1 s for a control connection's dial and first ping together; 2 s for any dial | every vote, from a round trip of 0.5 s |
| 1 or 3 s for a stream request; at most 1 s for a new primary's first answer | the first commit, from a round trip of 1 s |
| 1 s of silence on a stream whose goroutine was in an fsync | the voter reopened its stream after each sync |
| a slow primary's handover, which asked only whether the target was fast | each handover was one more election on the same slow disk |

## Options

- **Double without a limit.** It ends eventually, but each attempt raises the promise, which is one more slow write. After a long partition the timeout would be minutes.
- **A deadline of four times the reported write time.** A report of 0 between two writes collapses the deadline, and an old report of 60 s keeps a blocked primary for minutes.
- **Stop the clock** (chosen). A pong says "I am in a slow write". While only such voters are missing, the timeout does not run. A write counts as hung after 8 s plus four times
  the disk's recent writes, so a hung disk excuses nothing for long, and a slow one earns its time by finishing. Links add four measured round trips.

Dials keep one long attempt, beside a brief one each second. Doubling the dial's timeout would have slowed the end of every partition.

## Results

The tester's script resumes after 8.7 s, with one election. The simulator elects and keeps one primary with fsyncs of 0.4, 2 and 6 s, on one voter or all, and with one-way delays of 1 and 4 s.

## Wrong guesses

- The first version still looped in the simulator. A voter that had begun to search for a parent during the slow election reached the winner too late, and a slow winner handed over to a voter that needed its disk.
- The simulator syncs on a coroutine of its own, so it could not show the stream that stops reading. A tester did. A sync of over 50 ms now moves the next one to the syncer.
- An idle slow disk has no lag, and so passed for fast. A second tester saw three handovers in 120 s. A voter now reports at least its last sync.

## What remains

The executor answers `UNCERTAIN` after 3 s, and holds further writes until its frames commit. With commits slower than that, payments commit, but a client learns it only from a retry.

## Fsyncs of 3 s on every voter

The first payment after a kill was answered after 24 to 47 s, against the promised 30. The simulator needs 18 s: two fsyncs each for the promises, the epoch's first frame and the payment.
The difference was in the executor. The payment's first attempt ends as `UNCERTAIN`, and its retry waited for the whole log, which by then ended in configuration frames.
A failover has three more of those: the end of the joint membership, the removal of the dead primary, and the end of that change. Each took 6 s, and a retry waits for only 3.

Those frames change no data, so no reply waits for them any more, and a token names the last write before them. Five voters as real processes, with a client that retries every 50 ms, three runs each:

| seconds from the kill | first payment | second | third |
|---|---|---|---|
| before | 24, 24, 24 | 30, 30, 30 | 36, 42, 42 |
| after | 18, 18, 18 | 30, 30, 30 | 36, 36, 36 |

My runs of the old build never showed the 29 to 47 s that a tester, which is a model, had measured. A retry got through just before the dead primary's removal began. A write still waits for a sync that is in progress, so it takes 6 or 12 s.
The first candidate gives up after 150 ms because its own disk is slow, which costs one of the six fsyncs. That stays, since another voter's disk is usually fast.

## A campaign that never ended

Seed 3300000597 of `TestAccountSeeds` left a voter outside the quorum for good. It had begun a campaign just as another voter won a lower epoch, so all others ignored it. Fsyncs there took over 20 ms now and then, and each such write
of the new primary's frames restarted the campaign's timeout. A candidate sends no pre-vote, so the primary never learned of its promise. The rule against hung disks did not help, because every write finished.

A candidate that has heard of a later primary than the one it ran against now waits for no disk. It gives up, and the primary starts an epoch above its promise.
