# Overload control took the fastest writes for a slow store's latency

An independent tester (a model) found it. With the store delayed by 300 ms, an adapter's target stayed at 8 ms and its limit at 8 through every probe. [The figures](../overload-slow-store.md#on-real-processes) are with the earlier fix.

## Cause

Some writes end without waiting for the store. Slow writes end in waves, so a tick could hold only fast ones. A probe takes the lowest tick, and such a tick also restarted the detection of a slower store.

## Fix

While most writes of the previous tick still run, those that began after it are no sample. Cost: two atomic additions for each write.

Wide rows needed [another fix](overload-wide-rows.md).

## Tests

`TestWriteThatEndsWithoutSlowStoreIsNoLatencySample`.
