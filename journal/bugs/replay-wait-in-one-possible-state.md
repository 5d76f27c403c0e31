# Replay reported a false mismatch on TiKV with in-memory locks

**Found by** `TestTiKVGeneratedTraces/in_memory_locks`, at seed 2745, step 101. TiKV let a fair lock request time out, and the model expected a grant. Load was the first suspect, but the seed fails alone and every time.

**Cause.** Two errors of the replayer; the model and the adapter are right. A region-wide resolution leaves two possible states, because TiKV skips the locks in its memory.

1. The lock scan that tells such states apart was predicted only for stored locks. Another key had a stored lock and a newer one in memory, of which TiKV shows the stored one. So neither state matched, and both stayed.
2. A background request that does not wait in the first state is sent synchronously. The other states still predicted that it is queued, which no response can match.

**Fix.** The scan is predicted with each allowed variation, and a request whose response is awaited times out in the states that block it.

**Test.** `TestReplayAcceptsWaitForUnresolvedInMemoryLock` has a case for each error.
