# Idle connections locked out clients

A tester, which is a model, showed this on real processes.

- **Cause:** The limit always refused the newest connection.
- **Fix:** Unauthenticated and idle connections make room, and a full primary hands over.
- **Test:** `TestUnauthenticatedConnectionsDoNotLockOutClients`. The original reproduction has not been run again.
- **Cost:** Idle connections can be closed at the limit. Speed was not measured.
