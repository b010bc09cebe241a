# redis.asyncio.RedisCluster applied plain writes twice at a switchover

Found by a tester (a model): up to 14 writes of 16 workers in 6 switchovers, without an error.

**Cause.** At every fifth `MOVED` the library closes all its connections, and re-sends their requests to the new primary. The former primary redirected one connection
at a time and forwarded the writes of the others, so those were in flight. The new primary has no record of a forwarded write.

**Fix.** A former primary forwards no plain write of redis-py, unless the connection watches keys. It has answered the writes of its own epoch before its first `MOVED`.
The script of the tester found 14 duplicates in each of 2 of 5 runs before, and none in 6 runs after, nor in 2 with a switchover every second.

**Cost.** The synchronous client has the same name, so its plain writes are redirected at once too. It repeats a redirected pipeline one command at a time.

**Open.** The library can still close a connection whose reply it has not read, if it reads the `MOVED` of another first. The new primary then sees what it would see
for a new, identical write, as [after a crash](bug-direct-library-resend.md). `TestWriteOfAsyncioAppliesOnceAcrossSwitchover` is the expected failure.

**Test.** `TestPlainWriteOfRedisPyIsNotForwarded`, seen to fail without the fix.
