# A read through a committed lock hid a newer ingested row

**Found by** an independent tester (a model), also on TiKV v8.5.8. A transaction committed its primary key and left a secondary lock, and an ingest then wrote that key. A read with the transaction in `committed_locks` returned the lock's older value. A second read at the same timestamp returned the ingested one.

## Cause

`Reader.readLock` assumed that nothing can commit on a key while it is locked. An ingest ignores locks.

## Fix

The read also takes the key's newest version at its timestamp. If that is above the lock's `start_ts` and `for_update_ts`, the read gets the error that it would get without `committed_locks`. The client resolves the lock, and the commit timestamps then order the two.

Returning the ingested row was the first plan. The request does not carry the lock's commit timestamp, which can be the later one, so that answer can be wrong too.

`TestReadThroughCommittedLockHidesNoNewerVersion` covers gets, batch gets and scans. The coprocessor uses the same reader.

## Cost

A get through a lock also loads the key's version, which can be one store read. A scan has it already.

## A regression from this fix

**Found by** the simulation, seed 457 with `-preempt`, in 8 of 20 repeats. While a secondary key's commit was in flight, reads that named its transaction in `committed_locks` got the lock's error. client-go retries those without a backoff. No read returned a wrong value.

**Cause:** the fix compared the lock with the version as if they were one snapshot. A read takes the lock first, and a commit publishes its record before it removes the lock from the lock table. So the read could see the lock and its own commit record, and took that for an ingested row.

**Fix:** a version with the lock's `start_ts` does not prevent the read. Gets, scans and the coprocessor share that rule. The model has it from another author.

That alone was not enough. A read of one key at the maximum timestamp could see the lock and the version of a *later* transaction, and report a lock that no atomic read reports. Such a read is now atomic if it has `committed_locks`, as those of several keys already were. At a timestamp that placement has issued, a later transaction commits above the read. At one ahead of placement, which is no stable snapshot, the needless lock error remains possible; the retry finds the lock gone. An ingest that overlaps a read repeats it.

**Tests:** `TestReadThroughCommittedLockAcceptsItsOwnRecord` and `TestGetThroughCommittedLockIgnoresCommitsBetweenLockAndVersion`. The second one first locked only a primary key, which a read at the maximum timestamp passes, and so missed the rule.

**Cost:** a read of one key at the maximum timestamp with `committed_locks` bypasses the cache and waits for the region's commits in flight. A client sends it only after it has met a lock.
