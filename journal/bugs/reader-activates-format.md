# A reader's packet activated a format version

A reviewer found this by reading, and a tester showed it on real processes. Both are models. One packet with a reader's certificate
activated a version for good, in spite of `hold-format`.

- **Cause:** Every peer's packet header, and every donor's response, raised the node's format version.
- **Fix:** Only the store and voters raise it. A child waits for one of them before it reads from another parent that is ahead, and refuses such a donor.
- **Test:** `TestOnlyVoterActivatesFormatVersion`.
- **Cost:** At an activation, a reader that cannot reach the store reconnects to a voter once.
