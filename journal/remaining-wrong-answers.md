# The wrong answers that remain, and why

Each case below was listed as lost data or a wrong answer at release 0.5.0, and is not fixed. This entry names the evidence that no server-side fix exists, or says what is left to try. It was compiled by reading the entries that it links; nothing was run for it.

| Case | Why it remains | Evidence |
|---|---|---|
| client-go reports a committed transaction as failed when it gives up after a lost reply and a split. | The client has discarded the lost reply, and reports a failure whatever the servers answer. | [Divided commit](divided-commit.md), [abandoned async commit](abandoned-async-commit.md) |
| With one-phase commit alone, the same events make it report a later commit timestamp. | It takes that timestamp from placement and ignores the one in the commit's reply. The only other answer is an error for a committed transaction. | [Divided commit](divided-commit.md) |
| A rollback of the store together with the placement directories is served. | Disks and clocks equal those after a power loss. | [Restores that look like a restart](restores-that-look-like-a-restart.md) |
| In a rolling upgrade from 0.4.0, an abandoned async commit can commit in part. | The old adapters' code decides it. Upgrades from 0.5.0 are not affected. | [Abandoned async commit](abandoned-async-commit.md) |
| An upgrade with a stop cannot see a frozen node of 0.3.0. | That release checks the format only at its start. `upgrade-format` excludes it. | [Format 3](format-3.md) |
| Damage to an etcd directory of 0.3.0 can pass the members' vote. | Those directories have no checksums, so two equal copies cannot be told from intact ones. Each upgraded member writes checksums. | [Records in logs](bugs/etcd-damage-to-records-in-peer-logs.md), [copied history](bugs/etcd-rolling-upgrade-copied-damage.md) |
| `migrate follow` does not apply range deletions, ingests or `MODIFY COLUMN`. | TiKV's feed does not report them. A cut-over compares every key, before or after the pause, and on kvbridge [any such change fails it](bugs/cut-over-misses-an-ingest.md). | [Migration](migration.md) |
| Two bad disks, clock rates 12.5% apart, and the unsafe flags | They are [the assumptions](../docs/reference/guarantees.md#assumptions). The flags are off by default. | |
