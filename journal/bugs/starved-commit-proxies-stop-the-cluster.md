# A starved stateless machine stops the cluster (open)

- **Found by** a model, in [30 minutes on 300 million rows](../next-run-at-full-size.md). The machine of FoundationDB's commit proxies, resolver and master lost up to 3.8 of its 5 cores to other tenants, for 30 s. No transaction committed for about 4 s, and the backlog reached 14.5 s. None failed.
- **Cause.** A store commit took 0.5 to 1 s in place of 12 ms. Each adapter's 2 MiB on the witnesses filled, so locks waited for the store too. The placement leader could not renew its lease of 1 s, so timestamps stopped, and with them the reads that need no commit. FoundationDB did not recover, because the processes still answered.
- **Not fixed, and no fix was tried.** The cluster had no second stateless machine to recruit. FoundationDB's monitor of slow processes [caused recoveries without a fault](../full-size-after-the-redesigns.md) on such hosts. A longer lease would keep reads going, and would lengthen every failover of the placement leader. Writes would still wait.
- **Test.** None shows it.
