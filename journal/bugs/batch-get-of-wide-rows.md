# A batch get of wide rows never finished, and blocked other batch gets

**Found by** an independent tester (a model): 30,720 rows of 6,000 bytes had no answer after 240 s with the store 2.7 ms away.

**Cause.** After the first 8 MiB each chunked value cost a round trip. The request held the window of bulk reads meanwhile, and requests that their client had given up stayed in its queue.

**Fix.** `mvcc.ValueWindow` loads the next 8 MiB whenever a value is missing, for versions and for a transaction's locks, in reads and writes. A read ends at its `max_execution_duration_ms` with `ServerIsBusy`.

**Tests.** `TestWideValuesOfManyKeysShareRoundTrips`, `TestReadIsDroppedAfterItsMaxExecutionDuration`.
