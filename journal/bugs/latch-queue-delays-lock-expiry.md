# A queue for one key delayed every lock expiry

- **Found by** an independent tester (a model).
- **Symptom.** 600 sessions shared a lock on one row. A batch get in another region met 100 expired transactions, and had resolved at most one after 60 s.
- **Cause.** A latch wait of 1 s counted as a write stall. Each check also waited for all stalls before its own start, so serial checks added their delays.
- **Fix.** A write is not timed while it waits for the latch of another timed write. A wait behind bulk work or a load still counts, since nothing else measures those. Writes that follow a successful probe do not delay a transaction whose TTL had ended before that probe, and its rollback needs no further probe.
- **Rejected.** Ignoring every write that began after the TTL's end. On a nearly idle adapter, such a write is the only evidence of a stall that began earlier.
- **Test.** `TestLatchContentionDefersNoRollback`, `TestSlowStoreDefersSerialRollbacksOnce`, `TestSerialRollbacksShareOneProbeOfSlowStore`.
