# Balancing the stand-in's shards

The balancer evens out two costs, bytes and sampled load, and accepts a move only if it lowers the sum of both squared imbalances. That converged in simulation, and with 8 nodes on one machine. An import of 300 million rows on 16 machines showed what both had missed:

| Observation | Cause | Change |
|---|---|---|
| One node lagged by 25 s and its moves never finished | A lagging node cannot read a copy within the version window, and each move added to its lag. Its unfinished moves also blocked moves away from it. | No moves to a lagging node; moves to it are cancelled; incoming and outgoing moves are counted apart; copies pause during lag. |
| That node was never relieved | A shard had to have three complete replicas to move. | Two besides the source are enough. |
| One set of replicas had six times the load | The import left 2,290 shards, above the count at which load splits stopped. | That bound is 32 times higher. |
| 350 MB/s of copies without end | Moving a cold shard off a hot node lowers the imbalance a little, every time. Copies also counted as read load. | A move for load must carry a tenth of the tolerance. Copies do not count, and are paced unless they repair. |

The changes have simulation tests, except for the higher bound, the pacing and the handling of copies on the storage node.
