# Retention deleted a whole backup on SeaweedFS

- **Found by:** a developer (a model), who ran the backup against real S3 servers for the first time: SeaweedFS 4.18 and MinIO 2025-01-20. The tests use a fake.
- **Symptom:** With a location of the form `s3://BUCKET/PREFIX`, every backup warned of damage. With `--retention` it deleted other shards' parts and its own descriptions, and no restore was possible.
- **Cause:** Each listing sent the location's prefix as `start-after`, even when the caller had passed none. SeaweedFS then ignores the listing's own prefix, and returns the whole location.
  Pruning trusted that every listed object was a part of this shard, and deleted those that no snapshot named.
- **Fix:** `start-after` is sent only if it lies within the prefix. `List` also drops each key that it has not asked for, so no server's listing can widen a deletion.
- **Test:** `TestBucketListsNothingOutsideDirectory`. On SeaweedFS, three backups of two shards with `--retention 2s` left nothing restorable before the fix. After it they restore, as they do on MinIO.
- **Cost:** None.
