# A pause hidden from the clock allowed stale reads

- **Found by** reading; it was a documented assumption.
- **Symptom.** After a pause that its monotonic clock does not count, a deposed adapter serves cached rows until its next heartbeat, up to 200 ms later. Reproduced in virtual time only.
- **Cause.** The lease was measured only on the adapter's own clock.
- **Fix.** The lease also ends at a timestamp: the newest one known before the last committed heartbeat, plus the lease duration. A read above it checks the fence in the store first.
- **Not fixed.** Raw reads and reads at the maximum timestamp carry no time, and neither does a request for a timestamp from a paused placement leader. To the paused process they look exactly as they did before the pause, so only a store round trip for each can tell. For adapters that is `--ownership-check shared`. A process's first 400 ms, and answers of write commands that write nothing, also rest on the clock.
- **Cost.** While an adapter has had no timestamp for about 1 s, each read waits for a shared store round trip.
- **Tests.** `TestDeposedAdapterRefusesSnapshotReadAfterHiddenPause`; `TestDeposedAdapterRefusesLatestReadAfterHiddenPause` is an expected failure.
