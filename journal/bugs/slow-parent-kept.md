# A relay never left a parent that was too slow

A reviewer, which is a model, found this in the journal: readers had lagged by up to 128 s.

- **Cause:** Any progress of a stream counted as working.
- **Fix:** A node that keeps falling behind opens a second stream, and keeps it if it delivers twice as much.
- **Test:** `TestRelayLeavesSlowParent`.
- **Cost:** If the node's own link is what is slow, it carries a second stream for 3 s, at intervals that grow to a minute.
