# A repeated `recover-store` asked for consent although nothing was lost

**Found** by a model that listed what the project's own documents admit. After a canceled attempt, one dead reader made the voters count as restarted.

**Cause.** The earlier attempt might have stored a record that is lost, and promoted any node. Nothing said whether it had.

**Fix.** A node keeps the identities of all the recoveries that have fenced it. The evidence counts if this store has seen each of them end, and none had `--accept-data-loss`.

**Test.** `TestRepeatedRecoveryTrustsFenceOfOneThatEndedInThisStore`.

**Cost.** The command still asks if the earlier attempt used another store, or if the fenced nodes have restarted. Nothing proves more there.
