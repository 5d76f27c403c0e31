# The simulation paused a goroutine that held a mutex of gRPC

- **Found by** repeated runs of the simulation. Seed 533 with `-preempt` ended with "virtual time has stood still", in 1 of 2,444 runs with that flag. It is a bug of the simulation, not of the adapter.
- **Cause.** A closing gRPC transport frees its queued buffers under its own `sync.Mutex`. That calls the reply budget, whose mutex paused. gRPC's writer then waited for the `sync.Mutex`, which stops virtual time, so the pause never ended.
- **Fix.** No pause occurs inside gRPC's release of a buffer. The reply budget still pauses for all other callers.
- **Test.** `TestReleaseOfAGRPCBufferDoesNotPause`.
