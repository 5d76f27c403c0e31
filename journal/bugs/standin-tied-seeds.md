# A stand-in node did not start while one log node was down

An independent tester (a model) found it in an unreleased change. Of a storage node's `--log-addresses`, one led to its cluster, one was down, and one had been replaced and taken by another cluster. The log had a quorum, but the node did not start.

## Cause

[The selection of the cluster](standin-foreign-log-leader.md) counted only the seeds that answered, and waited on a tie.

## Fix

A seed that does not answer counts for the cluster that lists it as a member. No cost.

## Tests

`TestClientStartsWithOneForeignAndOneStoppedSeed`.
