# `follow` waited without end for an adapter without a change feed

- **Found by** an independent tester (a model). With adapters of 4bdd5e7 it never started, and named no cause.
- **Cause.** Every node without the adapters' service was taken for TiKV.
- **Fix.** The store's registration decides. For an adapter the command fails and names it.
- **Test.** `TestAdapterWithoutAChangeFeedFailsTheFeed`.
