# Each node of a region fetched a snapshot over the long link

A tester, which is a model, showed this on real processes: 6 and 8 of 12 nodes did so after a partition. Over a round trip of 240 ms, a relay also
took a snapshot although 16 nodes had its next frame.

- **Cause:** A reader could not tell a relay that was fetching a snapshot from a useless one, and left a busy donor for any other. After one `purged`, every node had 1 s to deliver, handshakes included.
- **Fix:** A node says that it is fetching a snapshot, and the readers below it wait. They also wait for a busy donor of their region. Relays and readers give the search 3 s.
- **What failed:** At first a relay without room for the snapshot also told its readers to wait, and a second tester saw them serve nothing. It now answers that it is unavailable (`TestNodeWithoutRoomForSnapshotKeepsNoChildWaiting`).
- **Test:** `TestReaderWaitsForSnapshotOfItsRelay`, `TestFetchWaitsForBusyNearbyDonor` and `TestDistantNodeGetsTimeToDeliverPurgedFrame`.
- **Cost:** A region's readers return one transfer later than its relays. If a relay cannot finish for another cause than space, they wait until it is stopped, or for 6 hours.

The first version also waited for a preceding reader that the plan puts below the waiting one. With a short log that reader never caught up without its
parent, and rebuilt in a loop. Seed 2363 showed it; see `TestReaderWaitsForNoSnapshotOfItsDescendant`.

A tester then stopped the relay during its transfer, and most readers fetched their own snapshots. They had all given up on the relay at the same time, and their wait
for each other had long expired. That wait now restarts with each sign of a transfer (`TestOnlyFirstReaderFetchesSnapshotAfterRelayFails`).

Waiting for a successor brought that loop back through a third reader, in 1 of 40,000 new seeds (720004878). The first guess, that a node was taken for its own
successor, changed nothing. A reader now waits for nobody once a descendant fetches a snapshot: `TestReaderWaitsForNobodyWhileItsDescendantFetchesSnapshot`.

A later tester killed the relays 1 s into their transfers, and 3 of 10 readers fetched over the long link in each of three runs. A reader waited only for the nodes that it had asked after
it learned that its next frame was purged. It now also waits for those that had stalled before (`TestOnlyFirstReaderFetchesSnapshotAfterRelayFailsEarly`, which fails without that), and 30,000 new seeds showed no rebuild loop.
That costs such a reader up to 10 s. The fix is not confirmed on real processes: a new script that killed the relays as they began got one distant copy in two runs with it, and in two without.

In 2 of 7 runs a reader also fetched a snapshot that was no newer than its data: the current donor was busy, and the next one was behind. A relay or reader now rejects such a donor
(`TestReaderFetchesNoSnapshotThatItsLogCovers`). A voter does not, since its only donor may be a candidate whose storage cannot advance without it.
