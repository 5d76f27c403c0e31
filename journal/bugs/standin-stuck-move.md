# A move to a node that could not copy never ended

An independent tester (a model) found it. The target reached the log but no other storage node. Excluding it did not help, and the shard was not repaired.

## Cause

A move was cancelled only for a lost, lagging or full target, and the copy discarded its errors.

## Fix

A node reports for how long all its copies have failed, and logs the error. After `--repair-delay`, or when the target is excluded, its moves are cancelled. Cost: such a node gets no shard for three times `--repair-delay`.

## Tests

`TestMoveToNodeThatCannotCopyIsRedirected`, `TestMoveToExcludedNodeIsRedirected`.
