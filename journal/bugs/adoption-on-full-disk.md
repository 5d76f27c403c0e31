# Reads stopped after an adapter's restart on a nearly full store

An independent tester (a model) found it. With one of the stand-in's storage disks below its reserve, a restart of the adapters stopped all reads of recently written regions.

## Cause

The new owner serves a region only after it has committed the entries of the previous owner's log, and the store refused those commits like any other write.

## Fix

Adoption and the replay of incomplete commands have their own commit slots, at immediate priority. Their volume is bounded by the previous owner's log and its commands in flight. Serving reads before the adoption would have needed a second read path. Cost: a failover's writes bypass the store's back-pressure, at most four commits at a time. `kvbridge move` of such a region still fails until there is space, and the region keeps serving reads.

## Tests

`TestSuccessorServesLoggedRowsWhileStoreRefusesWrites`.
