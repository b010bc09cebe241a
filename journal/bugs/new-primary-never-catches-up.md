# A new primary's channel did not catch up

**Found by** a reviewer, which is a model. When storage applied frames 50 ms late, a channel of a new primary loaded from storage 195 times a second, and each of its payments waited for storage, for as long as the test ran.

**Cause.** The sender dropped every entry that did not continue its queue, and a new primary's queue lacks its predecessor's entries. Loads saw only applied frames, so each ended at a new gap.

**Fix.** The sender keeps the entries after a gap, within its memory budget, and loads only the gap. If storage lacks that, the executor reads it from its overlay.
A receipt that is merely ahead of the new primary no longer delays the next delivery once it is settled. The same holds after a stall, when the queue has overflowed.

**Tests.** `TestNewPrimaryLoadsOnlyTheEntriesOfItsPredecessor` and `TestNewPrimaryDeliversEntriesThatItsStorageLacks` fail without it. `TestEntriesAfterAGapAreDroppedOnceTheyAreDisplaced` has the mutant `X9-displaced-after-gap`.

**Cost.** A load from the overlay takes the executor for up to 256 KiB of entries, and waits for a commit. No format changes.
