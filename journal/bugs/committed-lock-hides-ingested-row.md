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
