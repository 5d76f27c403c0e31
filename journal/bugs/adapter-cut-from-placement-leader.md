# Adapters that reached only placement's followers got no timestamps

- **Found by** reading, while adding the fault `cut-placement-leader-from-adapter/pair`.
- **Symptom.** While the leader was unreachable for all adapters, a region that failed over was not served. The leader kept its role, because the other members reached it.
- **Cause.** A new owner needs a timestamp, and asked only the leader.
- **Fix.** The adapter's PD client forwards through a follower after six failed connections. At first that worked only for refused connections: with dropped packets, the client kept its dead connection until it was given keepalives. It then forwards after about 30 s.
- **Limit.** That client still needs the leader itself to start.
- **Test.** `TestAdapterGetsTimestampsThroughPlacementFollower`.
