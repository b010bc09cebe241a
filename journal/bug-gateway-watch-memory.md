# The gateway disconnected watching clients

Found by a tester (a model). Clients that watched over 820 keys were disconnected, and ioredis lost an update.

**Cause.** Any state over 64 KiB reserved 8 MiB.

**Fix.** Only a large unfinished request or transaction reserves that much.

**Test.** `TestWatchedKeysCountAtTheirSize`: passed with the fix, not yet run without it. The tester's case now holds on real processes.
