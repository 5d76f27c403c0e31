# A sleep of zero duration crashed the race detector

- **Found by** an independent tester (a model). A test in virtual time crashed in 2 of 171 runs with `-race`.
- **Cause.** Go 1.26 fires an already expired timer of a `synctest` bubble on the calling thread, with one race context for the whole bubble (`unlockAndRun` in `runtime/time.go`). Two threads at once corrupt it. Programs without `synctest` are not affected.
- **Fix.** `clock.Sleep` creates no timer unless the duration is positive.
- **Tests.** `TestConcurrentSleepsOfZeroDurationInVirtualTime` crashed with `ThreadSanitizer: CHECK failed`. `TestSleepOfZeroDurationAllocatesNoTimer` needs no race detector.
