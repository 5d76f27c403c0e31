# One slow log follower throttled the stand-in

An independent tester (a model) found it. With five storage nodes and one follower's link limited to 10 Mbit/s, transactions took 3.5 s instead of 30 ms.

## Cause

A storage node left its follower only after 400 ms without an entry, however far behind that follower was.

## Fix

A node that is 200 ms behind the leader probes its source, and changes to the leader if the source is behind too. It returns only to a follower within those 200 ms. Cost: the leader streams to those nodes meanwhile.

## Tests

`TestStreamChangesToLeaderIfFollowerIsBehind`. Also `TestStreamReturnsOnlyToFollowerWithinMaxSourceLag` and `TestReportsUpdateTheLeaderVersion`.
