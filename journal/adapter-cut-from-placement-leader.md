# Adapters that reached only placement's followers got no timestamps

- **Found by** reading, while adding the fault `cut-placement-leader-from-adapter/pair`.
- **Symptom.** While the leader was unreachable for all adapters, a region that failed over was not served. The leader kept its role, because the other members reached it.
- **Cause.** A new owner needs a timestamp, and asked only the leader.
- **Fix.** The adapter's PD client forwards through a follower after six failed connections.
- **Limit.** That client still needs the leader itself to start.
- **Test.** `TestAdapterGetsTimestampsThroughPlacementFollower`.
