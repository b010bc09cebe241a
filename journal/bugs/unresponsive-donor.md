# A rebuild waited minutes for a silent donor, or lost its progress

Testers, which are models, showed three cases on real processes: a donor with a frozen disk prolonged an outage by 60 s, a paused one was
awaited for 107 s, and two crashes of the receiver discarded a transfer.

- **Cause:** An export could take a minute before the next donor was asked. Three stalls of 15 s counted as transfer time, which earned the donor as much again.
  A restarted receiver knew nothing of its progress, and its own abandoned sessions filled the donor's slots.
- **Fix:** The wait for an export starts at 4 s and doubles with each pass. One stall of all streams ends a session, and the wait counts from the last byte.
  A restarted receiver deletes its last session, and takes the transfer's duration from the staged files.
- **Test:** `TestFetchLeavesUnresponsiveDonor` and `TestRestartedFetchReplacesItsAbandonedSession`.
- **Cost:** If every donor needs over 4 s for an export, each flushes once more.
