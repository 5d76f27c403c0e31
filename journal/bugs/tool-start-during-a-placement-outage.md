# `migrate` failed if it started during a short outage

- **Found by** an independent tester (a model). With FoundationDB paused for 6 s, `copy` exited at once with `requested pd is not leader of cluster`.
- **Cause.** client-go retries the search for a leader, but not its first timestamp request. `locks` and `load` connect in the same way.
- **Fix.** The connection is repeated each second, within its 30 s.
- **Cost.** client-go leaves the placement connection of each failed attempt open.
- **Test.** `TestConnectRepeatsARefusedTimestampRequest`.
