# A drain failed on the refusal of a primary that was already deposed

- **Found by:** `TestRollingRestart`, under the race detector on a busy machine.
- **Symptom:** The primary first refused a drain's switchover because its followers lagged, and was then deposed. The drain failed with `epoch=... was to be ended`, although its node no longer led.
- **Cause:** The store was stalled, so the controller went on asking the former primary. Those refusals counted towards the 3 s after which a step fails.
- **Fix:** After a refusal the controller polls that node. If it no longer leads the epoch, the step waits for the new primary and plans again. A switchover that has started and failed still counts, so that a failing target causes no endless elections.
- **Test:** `TestDrainOutlastsRefusalsOfDeposedPrimary` fails without the fix. The stall was not repeated on real processes.
- **Cost:** One more request after a refusal.

## A working primary that refuses

- **Found by:** a developer (a model), as what the fix above left.
- **Symptom and cause:** A primary refuses a switchover while every voter lags by over 250 ms. The controller took that for an unsafe step, and failed a drain after 3 s of it.
- **Fix:** If any voter will do, a switchover that was not started is something to wait for, like a node that catches up. A named target is still refused, and after a switchover that has started and failed every refusal counts.
- **Test:** `TestDrainOutlastsRefusalsOfWorkingPrimary` fails without the fix. `TestStepFailsAfterRefusalOfNamedTargetOrFailedSwitchover` has the two exceptions.
- **Cost:** Such a drain, or a `switchover` without `--to`, waits until its `--timeout` and names the cause meanwhile.
