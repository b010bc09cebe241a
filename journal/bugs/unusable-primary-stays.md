# A primary that served nobody stayed while its successors were slow

A reviewer, which is a model, found this by reading.

- **Cause:** A primary handed over only to a voter without any penalty, and one stall a second keeps a penalty in force.
- **Fix:** A primary with a full disk, or that clients cannot reach, also accepts a successor that is slow or has transactions left to apply.
- **Test:** `TestUnusablePrimaryHandsOverToSlowVoter`.
- **Cost:** None.
