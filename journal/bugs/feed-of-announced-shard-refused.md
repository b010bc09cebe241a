# The feed of a shard that a split's line had just announced was refused

**Found by** a tester, which is a model, with a consumer whose address was in a distant region.

**Cause.** `ChangeLines` checked the client's slot map once, and a feed can be ahead of that map.

**Fix.** With a token of that shard it waits for the routes: for `RetryTimeout` if they list the split as begun, and otherwise for `ResponseTimeout`.

**Test.** `TestFeedOfAnnouncedShardWaitsForRoutes`.

**Cost.** A token of a shard that does not exist is refused after 5 s instead of at once.
