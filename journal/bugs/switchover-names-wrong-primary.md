# A switchover reported a successor that never led

- **Found by:** a developer (a model), in the log of a fault test on a busy machine.
- **Symptom:** A failover preceded a `switchover` without `--to`. The command succeeded, since the primary had changed, and named the voter that it had planned.
- **Cause:** The step learned its real successor only from the reply to its own request.
- **Fix:** A finished switchover takes it from the shard's record.
- **Test:** `TestSwitchoverNamesPrimaryThatFailoverChose` fails without the fix. It was not repeated on real processes.
- **Cost:** None.
