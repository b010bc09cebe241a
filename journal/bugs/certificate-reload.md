# A renewed certificate was never loaded

A tester, which is a model, showed this on real processes.

- **Cause:** A failed load recorded the versions of the files, which a change of permissions keeps.
- **Fix:** Only a successful load records them.
- **Test:** `TestFailedCertificateReloadIsRetried`. It fails on 8207e64. The original reproduction was not kept, and has not been run again.
- **Cost:** Each handshake reads the files while they are invalid. Speed was not measured.
