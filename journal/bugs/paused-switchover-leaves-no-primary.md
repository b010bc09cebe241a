# A slow switchover left no primary while failover was paused

`TestReturningVoterFollowsAddedVoterWithoutStore` failed once on a busy disk, and a developer, which is a model, traced it.

- **How it showed:** After `cascade pause 0`, a `switchover` deposed the working primary and then failed. The shard refused writes until `resume`. An added fsync delay of 200 ms repeats it on real processes.
- **Cause:** The target gives up a campaign after 150 ms without progress, when its request has already deposed the primary. A failover normally finishes the work, and `pause` forbade that.
- **Fix:** A target whose campaign failed runs again, until it or another node raises the promised epoch. Other voters still do not run, so a dead primary stays unreplaced, as `pause` says.
- **Second fix:** A tester, which is a model, stalled the target until it needed a snapshot. It then acted on the old request, deposed the primary, and could not finish. Now the voters elect if the deposed primary still runs and no campaign starts for 4 s.
  A first form let only that primary run, and the tester drained it.
  That also covers a target that dies. The old request still costs that outage, because refusing it would need a new field in vote requests. `TestFailedSwitchoverDeposesNoPrimaryLater` shows that it deposes the primary, and is expected to fail.
- **Elsewhere:** A drain and a stopping primary use the same request. A slow primary does not step down during a pause.
- **Rejected:** Letting any voter run whose promise is above its primary's epoch. A restarted voter takes its promise from the store, and could then replace a dead primary during a pause.
- **Tests:** `TestStalledSwitchoverCompletesWhileFailoverIsPaused` and `TestFailedSwitchoverEndsWithPrimaryWhileFailoverIsPaused`, which fail without their fixes. With the first, the same switchover on real processes took 12 s, on a disk that was saturated besides.
- **Cost:** None on the commit path.

## Ending

A primary whose target has not run now starts a new epoch itself, above any that the target can request, and the command fails only after that has committed.
The first design put a switchover id in vote requests, and its cancellation in a frame. That needs a format version, and the late target would still raise its own promise,
after which the primary must start an epoch anyway. A primary that can commit but not elect keeps serving, and leaves the command without a result until it can cancel.
An operation without a target took any later epoch for success, so its step now records the primary too. `TestFailedSwitchoverDeposesNoPrimaryLater` passes.
