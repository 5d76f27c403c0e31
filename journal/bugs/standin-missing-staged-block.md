# A stand-in replica served an overwritten row after disk damage

An independent tester (a model) found it. A storage node was killed soon after it had copied a shard, and the last group of its staging file was damaged. It then served the value before the last acknowledged one, for good.

## Cause

A copy is made at the applied version, about 6 s ahead of the log index that Pebble records. After a restart the replay writes those 6 s over the copy, which is harmless only if the replay is complete. A missing block restarted the assignments at its own version, which a later copy still satisfied.

The same report suspected a second path, which a test confirmed: while the log was full, it was truncated past a move's target and past a replica that still counted as healthy, and the move then dropped its source.

## Fix

A missing block durably drops every held range, whatever removed the block. The log is kept for a move's live target, and a source is dropped only for replicas whose disks the log reaches back to.

## Tests

`TestMissingStagedBlockInvalidatesLaterCopy`, `TestSourceStaysWhileAnotherReplicaIsBehindRetainedLog`, `TestFullLogIsRetainedForTargetOfMove`.
