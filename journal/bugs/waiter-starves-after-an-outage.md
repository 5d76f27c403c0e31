# A waiter starved after an outage of the store

- **Symptom.** `TestProcessFaults/freeze_log_stress` failed once: one of 50 waiters waited 20.3 s, for 421 commits. Freezing the stand-in's logs for 20 s under `hot-row` reproduced it in both runs, with 317 and 447 commits.
- **Cause,** from [a trace of every request](../../experiments/hotrow/trace.patch). Once its lease had lapsed, the owner answered `NotLeader` and failed its health check. client-go tried the followers, dropped its route, and failed to load another from placement, which needs the store. It then slept 1.5 to 3 s at a time. So the waiters returned up to 1.6 s after the store, and the first ones back used the row meanwhile.
- **Wrong guess.** That the request's timeout of 1 s loses the position. The queue is ordered by `start_ts`, so a repeated request is absent for one round trip.
- **Fix.** The placement leader polls an adapter until it has revoked its fence. While it does, no other adapter can serve the region, so the owner holds the request until its lease is renewed. After 10 s it answers `ReadIndexNotReady`, the one error after which client-go stays. In the same experiment the longest wait was then 49 commits, which is the queue's order.
- **Rejected.** Keeping the row free for an absent waiter. That lowers the count of overtakes and shortens nobody's wait.
- **Remaining.** A transaction that needs a timestamp during the outage still sleeps for up to 3 s. A failover loses the queue, and the waiters rebuild it by `start_ts` as they arrive.
- **Tests.** `TestOwnerKeepsItsClientsDuringStoreOutage`, `TestRequestHeldByAdapterThatAloneLostTheStoreIsRedirected`.
