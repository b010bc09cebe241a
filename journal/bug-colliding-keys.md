# Crafted keys with one hash stalled replicas

**Found by** a tester (a model). One `MSET` stored 32,767 keys with one XXH3 hash, and a reader refused reads for 12 to 28 s.

**Cause.** Storage refuses the 65th key of a hash, but counts only the keys that it has applied.

**Fix.** A request's own keys are counted when it is parsed. `TestRequestCannotStoreManyKeysWithOneHash` shows it. The refusal of a further key now names its cause, and no longer a failed read.

**Still open.** 64 crafted keys make a predictable payment key unusable, and pipelined requests can pass the limit until storage has applied the first ones.
Only a secret in the hash prevents that. Digests of deleted payments keep the hash and no key, so an existing shard cannot change it. Random payment ids cannot be targeted.

**Failed attempt.** The victim's key cannot be told from the attacker's next one, so any limit blocks it. Without a limit, the lookup of an absent key took 10 µs beside 64 colliding records, 136 µs beside 1,024 and 2.3 ms beside 8,192,
with all files in memory. It reads every one of those records, and storing them takes quadratic time, which is the stall above. Storing further keys under an alias was not built: reads, `SCAN`, expiry and the
change feed would all have to resolve it, and a missed alias pays twice. An account that can store the 64 keys can also take the predictable key itself.

**Cost.** A write of over 64 keys hashes each once more.
