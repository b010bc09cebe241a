# Stored replies filled the disks

**Found by** a reviewer by reading, and shown by two testers (all models). 218 short gateway connections left 490 MiB of replies, passed `DISKFULL`, and ended the voters.
A flood of sessions evicted those of other accounts.

**Causes.** Only an eviction from 65,536 sessions freed replies, each short stream opened a session, and the check for space looked only at the inner command.

**Fix.**

- A sender reuses the session of an ended stream, whose replies the next one overwrites. A command to close a session was rejected: an ended stream has no connection to send it on.
- The primary frees sessions that were unused for 5 to 10 minutes, those of earlier releases and of crashed senders included. It compares sequences that it sampled on its monotonic clock.
- On a full disk, reads and deletions store only short replies, at 16 indexes.
- A new session evicts from the account that has most of the sampled entries.

**Tests.** `TestUnusedSessionsAndTheirRepliesAreFreed`, `TestFullDiskStoresNoLongReplyOfReadOrDeletion`, `TestFloodOfSessionsEvictsNoOtherAccount` and `TestLaterStreamReusesSession`. Both testers' scripts pass: 396 connections leave 2 MiB.

**Cost.** A retry after more than 5 minutes, or across a failover on a full disk, can end as `UNCERTAIN`.
