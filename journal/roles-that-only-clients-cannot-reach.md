# A node that only its clients could not reach kept its role

**Found by** the fault suite: `cut-log-leader-from-adapter/pair` stalled commits for the whole cut.

**Cause.** Each role judged its health only by its peers or by the store.

## Fix

| Role | Evidence | Rule |
|---|---|---|
| Log leader | Every client and storage node polls all log nodes once a second, and says if no leader has answered for 2 s. | It hands over to a follower that has all its clients and a leaderless one besides. The set only grows, so a fixed partition cannot make the role flap. A majority rule would not move for three cut adapters against three placement members. |
| Placement leader | Followers name themselves in the timestamp streams that they forward. | It resigns for that follower after 3 s with forwarded requests and no direct one. |

**Cost.** Two more small polls a second from each client of the stand-in.

## Open: a cut from SQL clients alone

For an adapter, [a relay](unreachable-adapter.md) has since made the question unnecessary.

Adapters still reach such a placement leader, and placement still reaches such an adapter. The protocols give a client no way to report the cut. What other nodes see also happens without one: the PD client calls `GetMembers` at followers after any timeout, and client-go tries a region's other peers after a stale route, a timeout or `ServerIsBusy`. A rule built on those would depose a healthy but slow node, and then its successor. A forwarded request proves a cut, but only for a client that is being served, and not that the other clients reach the successor.

No rule can both end such a cut and keep one badly connected client from deposing a healthy node N. Take two runs in which client A cannot reach N, and client B is idle:

| Run | Links | Required |
|---|---|---|
| 1 | No client reaches N. | N loses its role. |
| 2 | Only A's link is broken. | N keeps it. |

Every node receives the same messages in both: A's misdirected or forwarded requests at the others, and no request at N. B's connection is no evidence, because it is opened on first use and client-go closes it after three idle minutes. So a rule decides both runs alike. The two expected failures have one active client, and are run 2 as much as run 1.

Asking for several source addresses makes the error rarer, but does not exclude it: requests carry no client identity, a restarted client can have a new address, and many clients behind one proxy have a single one. That heuristic was not built. An operator who knows the clients can drain the adapter or transfer placement's leadership.

PD's leader likewise steps down only when its lease expires or etcd's leader changes (`campaignLeader`), and PD's eviction for a slow network uses scores between TiKV stores (`evict_slow_store.go`). Their remedy is the clients' forwarding, which kvbridge serves too.

## Tests

`TestLeaderThatOnlyClientsCannotReachHandsOver`, `TestHandOverMustGainAClientAndLoseNone`, `TestPlacementLeaderThatNoAdapterOrClientReachesResigns`, `TestLeaderResignsOnlyIfAllRequestsAreForwarded`. `TestPlacementLeaderThatOnlySQLClientsCannotReachResigns` is an expected failure.
