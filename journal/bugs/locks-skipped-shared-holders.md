# `locks` skipped holders of a shared lock

- **Found by** an independent tester (a model). `locks` listed 1,044 of 1,060 locks, and `--resolve` left 16 expired ones.
- **Cause.** `KvScanLock`'s limit counts holders, and `VisitLocks`, which `migrate` uses too, continued after the last key of a full page.
- **Fix.** The next page starts at that key. The limit doubles if one key fills a page.
- **Test.** `TestLocksListsEveryHolderOfASharedLock`.
