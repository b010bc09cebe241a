# The gateway disconnected watching clients

Found by a tester (a model). Clients that watched over 820 keys were disconnected, and ioredis lost an update.

**Cause.** Any state over 64 KiB reserved 8 MiB.

**Fix.** Only a large unfinished request or transaction reserves that much.

**Test.** `TestWatchedKeysCountAtTheirSize`, seen to fail without the fix once its buffer was halved: the first version passed either way. The tester's case now holds on real processes.
