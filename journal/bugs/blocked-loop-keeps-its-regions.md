# An adapter whose event loop is blocked keeps its regions (open)

- **Found by:** a reviewer (a model), by reading. It was never seen on a running cluster.
- **Symptom:** The adapter answers nothing on that loop, and no failover follows until an operator restarts it.
- **Cause:** Heartbeats and systemd's watchdog have their own goroutines. A command that panics under `Range.mutex` is recovered with the mutex held, so the region's next command blocks the loop.
- **Lead:** Post a probe to each socket loop, and stop heartbeats and notifications after some seconds without an answer, as `maxReadAge` does for reads. The bound must not depose an adapter that is only short of CPU. Unlocking with `defer` is no fix, since it would serve a half-published state; such a panic should end the process. No fix was tried.
- **Test:** `TestAdapterWithABlockedLoopLosesItsRegions`, an expected failure.
