# Crafted keys with one hash stalled replicas

**Found by** a tester (a model). One `MSET` stored 32,767 keys with one XXH3 hash, and a reader refused reads for 12 to 28 s.

**Cause.** Storage refuses the 65th key of a hash, but counts only the keys that it has applied.

**Fix.** A request's own keys are counted when it is parsed. `TestRequestCannotStoreManyKeysWithOneHash` shows it. The refusal of a further key now names its cause, and no longer a failed read.

**Still open.** 64 crafted keys make a predictable payment key unusable, and pipelined requests can pass the limit until storage has applied the first ones.
Only a secret in the hash prevents that. Digests of deleted payments keep the hash and no key, so an existing shard cannot change it. Random payment ids cannot be targeted.

**Failed attempt.** The victim's key cannot be told from the attacker's next one, so any limit blocks it. Without a limit, the lookup of an absent key took 10 µs beside 64 colliding records, 136 µs beside 1,024 and 2.3 ms beside 8,192,
with all files in memory. It reads every one of those records, and storing them takes quadratic time, which is the stall above. Storing further keys under an alias was not built: reads, `SCAN`, expiry and the
change feed would all have to resolve it, and a missed alias pays twice. An account that can store the 64 keys can also take the predictable key itself.

**Second attempt.** Storing such keys is now linear, and that part stays. A memtable keeps the keys beyond the 64th of a tag in a map, and a merge compares a large group by fingerprint.
Applying 32,768 colliding records took 15.5 s, and takes 0.1 s (`TestPipelinedCollidingKeysHaveBoundedProbesAndSurviveFlush`). Neither changes a file.

The limit was then removed, on real processes. One connection stored 66,000 colliding payments within seconds, and eight sent more of them after the flush. Each lookup read every record, and
the retry of an unrelated payment got no reply for 16 s. With the limit its longest wait was 1 s. In both runs the load, on four cores for the whole cluster, changed the primary once. Blocking one key is the smaller harm, so the limit stays.
The first measurements showed no harm at all, because that prototype's flush omitted the map's keys. An implausibly fast lookup revealed it, and the test now covers it.

A second hash for the keys beyond the 64th was designed, and not built. Replicas must agree on it for `cascade verify`, so it needs a new kind of write, disk reads in `Apply`, and a permanent table that the attacker can grow.
No design protects a predictable key: there are no key permissions, so the same account can block it with one `SET`.

**Cost.** A write of over 64 keys hashes each once more. A memtable probe counts the keys that it has compared in vain.
