# An intact voter was taken for rolled back

A reviewer, which is a model, found this in the journal. One simulator seed had shown a related case.

- **Cause:** A mark of an unknown process counted against each predecessor with a lower start count, but a rollback reuses start counts. After a rollback past
  two starts, the marks of the undone processes could disprove every later start.
- **Fix:** An incarnation's name ends in a byte of hash for each of its last eight ancestors. A mark counts only against a possible ancestor. Earlier releases ignore the suffix.
- **Test:** A case of `TestMayPrecede`.
- **Cost:** 17 bytes in each name.

The old, safe refusal remains beyond eight starts, for older names, and for one hash in 255. A Bloom filter of the predecessors was rejected: it
would have to be cumulative to keep every refusal, and would then fill up.

## Open: marks from before a forced failover

- **Found by:** seed 2330012450 of `TestOperationSeeds`, and again seed 3400002859 at c1fce32. It was not tried on real processes.
- **Cause:** A voter that has missed the fence keeps its marks. It discards the frames that the failover lost, and restarts before it has one of the new generation. Its log then ends below the mark of a committed frame.
  In the seed that erased only an incarnation that no longer counted. One that the new ack set names would lose its vote until it is added again.
- **Not done:** `Covers` could accept a disk whose promise is of a later generation than the mark. The simulator's own rule for a proven rollback would have to be relaxed with it, and the present refusal is safe.
- **Test:** `TestMarkOfLostFramesDisprovesNoLaterDisk`, an expected failure.
