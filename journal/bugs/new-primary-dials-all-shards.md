# A new primary made a handshake with every shard at once

**Found by** a reviewer, which is a model, among the causes of the collapse of 64 shards. Each change of primary started up to 63 TLS handshakes on a busy node, and its payments to other shards waited for them.

**Cause.** A stream carried deliveries only from the end that had dialed. The other primaries already had streams to the new one, which it could not use.

**Fix.** Both ends of a stream announce their epochs, and both deliver. The new primary opens its own streams at the limited rate, unless it knows no primary of that shard.

**Test.** `TestNewPrimaryDeliversWithoutAHandshake` pays two shards from a primary whose dials are refused. `TestShardsPayEachOtherThroughUpgradeAndRollback` covers streams with release 0.5.0.

**Cost.** A second protocol, `cascade-channel/2`, which each stream negotiates. A primary sends a message every 2 s on the streams that it has dialed too. A shard that has not paid this one in the last minute still needs a handshake.
