# An intact voter was taken for rolled back

A reviewer, which is a model, found this in the journal. One simulator seed had shown a related case.

- **Cause:** A mark of an unknown process counted against each predecessor with a lower start count, but a rollback reuses start counts. After a rollback past
  two starts, the marks of the undone processes could disprove every later start.
- **Fix:** An incarnation's name ends in a byte of hash for each of its last eight ancestors. A mark counts only against a possible ancestor. Earlier releases ignore the suffix.
- **Test:** A case of `TestMayPrecede`.
- **Cost:** 17 bytes in each name.

The old, safe refusal remains beyond eight starts, for older names, and for one hash in 255. A Bloom filter of the predecessors was rejected: it
would have to be cumulative to keep every refusal, and would then fill up.
