# Crafted keys with one hash stalled replicas

**Found by** a tester (a model). One `MSET` stored 32,767 keys with one XXH3 hash, and a reader refused reads for 12 to 28 s.

**Cause.** Storage refuses the 65th key of a hash, but counts only the keys that it has applied.

**Fix.** A request's own keys are counted when it is parsed. `TestRequestCannotStoreManyKeysWithOneHash` shows it. The refusal of a further key now names its cause, and no longer a failed read.

**Still open.** 64 crafted keys make a predictable payment key unusable, and pipelined requests can pass the limit until storage has applied the first ones.
Only a secret in the hash prevents that. Digests of deleted payments keep the hash and no key, so an existing shard cannot change it. Random payment ids cannot be targeted.

**Cost.** A write of over 64 keys hashes each once more.
