# The stand-in's log filled its disks below `--retained-mib`

An independent tester (a model) found it. With one storage node down and 200 small commits a second, log disks of 320 MiB filled while the log counted 27 of its 128 MiB.

## Cause

The log counted its entries' data, but each sync is padded to 4 KiB, and each start begins a new segment.

## Fix

The size is the span of the retained entries on disk, less one segment, so that a limit below a segment's size still admits commits. Followers group their syncs differently, so the leader polls their sizes and takes the largest. Charging each entry a page would need no poll, but would overstate a busy log many times. An unchanged `IDENTITY` is not rewritten, and a spare that could not be completed is removed.

Cost: under small commits a stopped replica is rebuilt sooner. A node whose disk has no free page still needs space before it starts.

## Tests

`TestLogOfSmallEntriesStaysWithinItsDiskLimit`.
