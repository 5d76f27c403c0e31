# Committed rows stay unreadable beside an isolated adapter

**Open.**

- **Found by** an independent tester (a model), on FoundationDB. A client crashed after its acknowledged pessimistic async commit on two adapters. One of them then reached only the store and the clients. It kept its regions, and a read of the row on the other adapter failed after 44 s. It succeeded once the cut had ended.
- **Cause.** Such locks are reported only after [a decision](../abandoned-async-commit.md), which needs a call between their adapters. [All three routes](calls-between-adapters-blocked-commands.md) end in a connection to or from the isolated adapter.
- **Test.** `TestAsyncCommitIsDecidedBesideIsolatedAdapter` is an expected failure.

These fixes were considered, and none was built:

| Option | Obstacle |
|---|---|
| Report the locks without a decision once all routes have failed | It restores the race that the decision removes: a resolver commits secondary keys while the client rolls the primary key back. |
| Read the other adapter's locks from the store | The decision also writes, a rollback or the primary key's commit, and only a region's owner may. |
| Give up the regions when no peer answers | An adapter cannot tell its own isolation from that of its peers. With two adapters both would resign, and the cut that causes it also hides placement. |
| A fourth route through the store | It is safe, because the calls may run late and twice. It needs stored requests and responses with bounds and removal, and a reader on every adapter. This is the fix to build. |
