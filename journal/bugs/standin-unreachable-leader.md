# A log leader that only its peers reached stayed the leader

An independent tester (a model) found it. No read or write succeeded until the leader was killed.

## Cause

Raft checks only the quorum.

## Fix

A storage node whose report fails tells the followers, and the leader hands over when such nodes outnumber those that reach it. Handing over whenever reports are missing would rotate the leadership during a storage outage, and each term restarts `--repair-delay`. Cost: two small polls of each follower a second. Clients have [their own rule](../roles-that-only-clients-cannot-reach.md).

## Tests

`TestLeaderThatOnlyItsPeersReachHandsOver`.
