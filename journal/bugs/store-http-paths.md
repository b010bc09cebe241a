# Any certificate could read the store's metrics

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The `backup` and reader certificates could read `/metrics` and `/debug/vars` of etcd. The store proxy of `cascade dev
  --secure` forwarded any certificate as a controller's.
- **Cause:** The authorizer intercepts only gRPC, and the proxy checked no identity.
- **Fix:** Under TLS etcd refuses those paths, and the proxy accepts only controllers.
- **Test:** `TestBackupCertificateReadsNothingFromTheStore`.
- **Open:** any certificate of the cluster, a removed node's too, can read a shard's epoch and primary at `/v1/route`. It stays so,
  because a [removed old voter](removed-voters-second-primary.md) learns from this epoch that it must fence itself. Refusing it would trade a
  lost write for two values that every client is told.
