# valkey-go cached a value that was never invalidated

Found by a tester (a model). `DoCache` with a static TTL returned 100 after `SET` 0, directly and through the gateway.

**Cause.** valkey-go ignores the refusal of `CLIENT CACHING`.

**Fix.** The data command after it is refused too, and valkey-go caches no error. Refusing `CLIENT TRACKING` instead would keep that library from connecting.

**Test.** `TestReadThatWouldBeCachedIsRefused`, seen to fail without the fix. The tester's case now holds on real processes.
