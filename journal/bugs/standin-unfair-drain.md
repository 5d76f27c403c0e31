# An added storage node did not resume writes

An independent tester (a model) found it. With three full disks and a new node, two disks were drained, the third freed nothing, and commits stayed refused.

## Cause

Nodes were drained in the map's order. The first two took all of the target's moves, and a target holds each shard only once.

## Fix

Each move leaves the node with the least expected free space, which counts dropped shards that Pebble has yet to compact. While that node limits commits, no emptier one is drained ahead of it. Cost: fewer drains run at once when one disk is much fuller than the rest.

## Tests

`TestAddedNodeRelievesAllFullNodesEqually`.
