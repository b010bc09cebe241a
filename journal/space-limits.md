# Every limit on space

**Problem.** Only `ENOSPC` and the free blocks of `statfs` counted. A tester (a model) put three voters under a btrfs quota: all exited without a warning, and none could start again.

| option | result |
|---|---|
| Treat `EDQUOT` and `EFBIG` as `ENOSPC` | Needed, but not enough: the first sign is then a log that hangs, with no reserve for deletions. |
| Allocate the reserve's size every few seconds as a probe | Rejected: a probe that fails takes the last space from the log, and it costs healthy disks up to 4 GiB of allocation each time. |
| Hold the reserve as a ballast | Rejected: it takes 5% of every disk, and gives no early warning. |
| Ask the kernel, and express each limit as available bytes | Chosen. The thresholds, the log's retention and the room for snapshots then apply unchanged. 64 inodes count as the reserve. |

A limit that no query shows is learned from the first refused write, and ends when a probe of 16 MiB can be written.

**A wrong guess.** A start was to be repeated without its ballast after such a refusal, but Pebble ends the process when it cannot create its manifest. The ballast is now freed at every start.

**Not run.** The test machine's kernel has no user or group quotas, so the two tests of `quotactl_fd` were skipped there.

**Memory.** Nodes that shared a container each took 7/8 of its limit. Counting the processes in the control group fails, since the first node starts alone and cannot lower its budget later.
Being process 1 proves nothing either, since the limit may be a pod's. The nodes of a host therefore divide it unless told otherwise.
