# Every periodic audit failed in a directory bucket

- **Found by:** a tester, which is a model, on release 0.5.0, with a mock of S3's directory buckets.
- **Symptom:** Each audit logged an error, so a missing log object was not repaired, while status showed a current backup.
- **Cause:** Those buckets list only prefixes that end in a slash, and the audit lists by the first digits of sequences.
- **Fix:** AWS gives every directory bucket a name that ends in `--x-s3`. In such a bucket, `List` asks for the whole directory, and filters.
- **Rejected:** Listing whole directories in every bucket. With 30 days of log that is about 500 requests for each shard and audit. A retry after the error would guess at its meaning.
- **Cost:** Directory buckets pay that price. No real one was tried. The tester's script passes only once its mock has such a name.
- **Test:** `TestDirectoryBucketIsListedByDirectory`.
