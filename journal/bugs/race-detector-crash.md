# The race detector crashes in synctest

CI failed in `internal/serving/routing` with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, on a commit whose full run had passed.

## Cause

Go 1.26 runs all timers of a `synctest` bubble in one race context. A goroutine that receives from an expired timer's channel runs that timer on its own thread,
so two threads can use the context at once (golang/go#78156). Go 1.27.3 uses the context of the running processor instead (`unlockAndRun` in `runtime/time.go`).

The gateway's tests had met that crash before, and ran on one thread since. That repaired one package of the 24 that use `synctest`. The tests of route subscriptions then added many timers that expire together.

## Options

| Option | Result |
|---|---|
| Go 1.26.8, as before | 33 of 60 runs of the package crashed, six at a time on 32 cores. |
| One thread for each package that uses `synctest` | Not built. That includes storage, the node and the server, whose other tests need real parallelism. |
| A wrapper that sets `GOMAXPROCS` to 1 during a bubble | Not built. It would slow the parallel tests beside it. |
| Go 1.27.3 for the race stage only | None of 60 crashed. The gateway's tests passed 6 of 6 times on all threads. **Chosen.** |

Every other stage, and the release, still use Go 1.26.

## Wrong guess

Two passing full runs were taken as evidence that no test was flaky. The second may have taken this package from Go's test cache. A package of 2 s can be run 60 times in a minute, and that showed the crash at once.
