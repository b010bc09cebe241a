# Upgrading a running cluster

Builds 25 commits apart could not replicate and said only "connection closed". The documented restart loop ignored
failed steps and once stopped writes for 41 s. Release cdf668b cannot be changed, so everything here rests on what it
already does: it accepts only hello version 1, ignores unknown CBOR and JSON fields, drops unknown fields when it
rewrites a layout, refuses unknown keys in the cluster file, and exits on a state file of another version. The
alternatives below were rejected by reading that code, and were not built.

## How a node learns of an activation

| option | outcome |
|---|---|
| Only from the store | A follower whose watch lags stores new frames in a directory that still says version 1. The old build would then truncate them as damage. |
| In the hello, reopening connections at activation | A closed stream is evidence against the primary, so activation would cause failovers. |
| In the top byte of every packet's size field | Chosen. It adds no bytes, the receiver syncs the version before it decodes the packet, and cdf668b disconnects from an "excessive size". |

## Where the hold lives

A setting in the cluster file stops the old build from starting, which defeats a rollback. A field of the layout is
dropped by an old controller, and a new operation kind is unknown to an old leader. The hold is therefore a document of
its own, and the activating swap is conditional on that document's revision. The cost: one controller must be upgraded
before an operator can set it.

An old `cascade backup` is in no layout, so nodes report having served one in the last 20 s. One that runs from cron is
not seen; it fails after activation with an error that names both versions. An old controller is not refused, only
reported: its directory belongs to etcd, and has no version to raise.

## Many epochs

A GTID set had one interval for each epoch, and travels in every handshake, segment header and status.

| option | outcome |
|---|---|
| Drop the oldest intervals | Old tokens are either all refused or all accepted, including those that a forced failover lost. |
| Compact when the log is purged | Sets are still unbounded within the retained log, and storage and backups need their own trigger. |
| Compact once epoch numbers pass a threshold | Needs no plumbing, but ties the format to how elections number epochs. |
| Merge all but 32 epochs at each configuration frame, never across a recovery | Chosen. Only version 2 has that frame, so every holder of a log compacts without being told. |

A million epochs with three recoveries give 36 intervals and 1,369 bytes of text. 32 is a guess that balances the size
of a fleet's status against how often a fork point is unknown.

The first idea for an unknown fork point was to truncate to the proven common prefix. That is unsafe: 32 epochs can
start without one committing, and the node may then still be needed as a holder. It now truncates to its commit
sequence, and only for a leader that has committed in its epoch. Declaring it errant would also be safe, but would cost
a snapshot and a critical alert for each primary that returns after a day.

## What the upgrade test showed

With eight nodes and three controllers on one busy machine, a rolling restart took 7 to 8 s and no payment failed.

The test first expected a refused old node in the primary's log. Once voters elected by themselves, that node could no
longer read the shard record, so it never dialed. The conflict is then in its own log and in status.
