# A queue for one key started overload control

- **Found by** an independent tester (a model).
- **Symptom.** 100 sessions that shared a lock on one row activated the admission gate for all rows.
- **Cause.** Latch waits counted in the mean write latency, and the waiting writes occupied the gate's slots.
- **Fix.** A transactional or raw write suspends its permit while it waits for the latch of another small write. It keeps its memory budget.
- **Test.** `TestLatchContentionThrottlesNoOtherKey`, `TestRawLatchContentionThrottlesNoOtherKey`.
