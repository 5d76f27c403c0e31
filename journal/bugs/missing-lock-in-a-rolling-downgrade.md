# `TxnLockNotFound` in a rolling downgrade

- **Found by** an independent tester (a model): one failed commit in each of two rolling upgrades and downgrades. Those runs recorded no requests.
- **Reproduction.** The same client, which mixes optimistic and pessimistic transactions on shared keys, recorded its requests. No run had a violation.

| Cluster | Writers | Runs | Commits | `TxnLockNotFound` |
|---|--:|--:|--:|--:|
| From c28cc45 to d80aed5 and back, on FoundationDB | 8 | 6 | 86,717 | 0 |
| The same | 24 | 3 | 62,961 | 4 |
| TiKV v8.5.8, without faults, raw commands or garbage collection | 24 | 1 | 25,143 | 5 |

- **Cause.** Three failures on kvbridge and all five on TiKV have a trace; the fourth came as the client ended. In each, another lock blocked a prewrite, and a status check rolled the primary key back 3.0 to 3.2 s after the start. client-go sends no heartbeat for a small optimistic transaction, whose TTL is 3 s. One trace also shows a source of such waits: an optimistic prewrite and a pessimistic lock request wait for each other, which no deadlock detector sees.
- **Fix.** None. This is [client-go's behaviour on both engines](../tikv-reference.md#workloads-and-faults-on-tikv), and needs no downgrade.
- **Test.** `compareExpiryOfBlockedPrewrite` in `test/reference`.
