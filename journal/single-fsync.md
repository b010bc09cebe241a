# One fsync for a commit, and why it is off by default

## Problem

A voter syncs a batch, and then syncs a seal that says so. A reviewer, which is a model, measured 0.3 to 0.5 ms for the second fsync. It counts one and a half times, since a payment first waits for the frame before.
The reviewer proposed to write the seal with the batch, and to let the election decide about a last batch that looks torn. I set out to make that the default.

## No commit with one fsync keeps both P1 and P4

Take five voters, of which A and B never return. U, C and D are a majority, and C and D lack frame N.

| | what happened | what is promised |
|---|---|---|
| 1 | U lost power while it synced N. The seal reached the disk, and the frame did not. Nothing was acknowledged. | P4: the three elect, since no disk is damaged. |
| 2 | A, B and U committed N. U lost power, and damage zeroed its copy. | P1: the three wait, since they lack an acknowledged write. |

A disk may keep any subset of the sectors of one fsync. So if the reply waits for only one, the three disks can be the same in both cases, byte for byte, and one promise breaks.
Only a write that starts after the frame is durable, and that the reply waits for, tells the cases apart. That is a second fsync, on whichever machine.

| way around it | why not |
|---|---|
| Acknowledge early, and seal while the acknowledgement travels | The reply can overtake the seal, so P1 would depend on timing. It saves no processor time. |
| Commit early if four or five voters have the frame, and otherwise wait for three seals | The same argument holds with all three survivors torn. It only makes the case rarer, and waits for a slower voter. |
| Write the batch twice | Both copies can be torn, or zeroed. |
| Order the two writes by `sync_file_range`, and flush once | A disk's cache may reorder them. |

So the default keeps two fsyncs, and its fault tests are as strict as before. The setting `single_fsync` chooses to wait in both cases.

## Design

| detail | why |
|---|---|
| The intent record is in the segment's own file, with a copy in the next block. | One `fdatasync` covers one file. One bad sector still costs nothing. |
| It holds sequences, not offsets, in parts of 32 bytes. | The simulator's sectors have 32 bytes, so it can tear anything larger. |
| `log/synced` has no seal for such a segment. | That seal would be from the segment's start. If the segment were lost, the voter would vote as if it had acknowledged nothing since. |
| Another program first moves the seal to `log/synced`. | Otherwise its new segment would hide the record, and the node would discard its own frames as unsealed (D6). |
| The record also has the previous verified commit. | A reader's commit covers the batch itself. After a tear it would be beyond the log, and verify nothing. |
| The torn end does not count as the predecessor's last GTID, as a damaged end does. | A watermark beyond the log then proves that the batch was not torn, and ends the incarnation (D10). |
| The limit ends only if every member votes as its own incarnation. | The reviewer's rule asked only for an answer. A member with an empty disk answers too, and may have had the frame. |

With this setting, damage to the header of the newest segment also hides the seal, and so costs the voter its vote until it is added again.

## Simulator

Random faults almost never tore a batch and kept its record: 600 seeds with power losses in the middle of syncs dropped none. A fault that keeps only each file's last write made it common.
1,500 seeds then dropped 71 batches, and all passed. Seven ended blocked by a torn batch beside a destroyed disk. The first version of that fault kept part of a sector, which no disk does, and the log rightly took it for damage.
Eight mutants break the rule, and each fails a test.

One of 1,200 further seeds failed the new check of P4. Three voters were torn, a fourth had the frame, and the fifth had a forged one under the same GTID. The shard waited, as it must, since either may be the
committed one. The check had counted the fourth voter's copy, and now counts no log that conflicts with another.

## Measurements

Five voters of a dev cluster at 40,000 payments/s for 5 s, with one shared disk and links of 1 ms. Three runs of each, in turn. The cores include the emulation.

| machine | variant | median (ms) | p99 (ms) | cores |
|---|---|---|---|---|
| idle | two fsyncs, `frame_interval: 3ms` | 5.3, 4.8, 5.1 | 12.9, 7.9, 8.9 | 2.7, 2.5, 2.5 |
| | one fsync, 1 ms | 3.7, 3.5, 3.5 | 5.7, 5.2, 5.2 | 3.6, 3.3, 3.4 |
| a quarter busy | two fsyncs, 3 ms | 4.9, 4.6, 6.2 | 11.7, 14.2, 14.3 | 3.0, 2.9, 2.8 |
| | two, 2 ms | 4.3, 4.8, 5.0 | 7.0, 12.8, 15.2 | 3.4, 2.9, 3.1 |
| | two, 1 ms | 5.0, 4.5, 4.8 | 12.4, 10.1, 9.7 | 4.2, 3.9, 3.9 |
| | one, 3 ms | 3.9, 4.0, 4.9 | 7.2, 8.5, 15.7 | 2.9, 3.0, 2.8 |
| | one, 1 ms | 3.1, 3.5, 4.0 | 5.2, 8.1, 16.0 | 3.6, 4.0, 3.0 |

One fsync by itself gains about 1 ms, and saves no processor time that these runs can show. Only with it do [more frames](frame-cost.md) pay. Both together still miss the target of 3 ms by 0.5.
