# A reader of a lost branch took the new primary's time for its own

- **Found by:** operation seed 2330014557, in a run of a developer (a model). It was not shown on real processes.
- **Symptom:** Just after a forced failover, a reader that had missed it claimed to be current, although its log had left the new history. It could then have served reads for one more `max_staleness`.
- **Cause:** It had subscribed to a relay that was behind, and had meanwhile received lost frames from an old voter. The relay's first shipment had no frames, and a commit sequence below the reader's.
  The reader compared only those two numbers. The conflict would have shown in the next shipment.
- **Fix:** A shipment's time counts only once its stream has reached the lower of the two commit sequences.
- **Test:** That seed in `TestFixedOperationSeeds`, which fails without the fix.
- **Cost:** A second stream that trails both its parent's and the node's commit no longer lowers the node's lag.
