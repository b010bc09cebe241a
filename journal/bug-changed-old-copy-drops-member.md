# Commands on an old copy of the store hide that it is old

- **Found by:** a tester (a model), on real processes with TLS.
- **Symptom:** After a restore of the store, `drain` and `remove-node` timed out. `recover-store` then changed nothing, and `force-failover` kept 0 of 300 payments that a later member held (2 of 2 runs).
- **Cause, by reading:** Those commands raise the copy's layout revision beyond that member's. With TLS the store refuses the member, which therefore never reports it as restored.
- **Still open.** No fix was tried. `ExtendOldCopy` could also accept an unlisted, unrevoked node with data of the same origin.
- **Test:** `TestRecoveryFromChangedOldCopyKeepsLaterMember`, an expected failure.
