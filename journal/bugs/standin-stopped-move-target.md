# A stopped target of a move stopped the stand-in's commits

An independent tester (a model) found it in an unreleased change. With `--retained-mib 128` and 8 MB of commits a second, killing a move's target stopped commits for 25 s, although all replicas were up.

## Cause

[A fix](standin-missing-staged-block.md) kept a full log for the target, so the log grew to twice its limit before `--repair-delay` cancelled the move.

## Fix

A full log is kept only for a live target. The source is still dropped only for a target whose disk the log reaches back to. Cost: a target that returns behind the log copies its shards again.

## Tests

`TestFullLogIsNotRetainedForStoppedTarget`.
