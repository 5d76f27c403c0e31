# One flipped bit in a branch page destroyed all copies of etcd

- **Found by** an independent tester (a model). One bit of a branch key was flipped on the next seed. Both other members accepted its database and deleted their replicas; after a compaction, all three were corrupt. A flipped flag of an empty bucket made the seed exit at each start, while the others waited for it.
- **Cause.** Checksums cover records, and the page check required only ordered keys. bbolt finds a child's element by the child's exact first key, so the next write of that child left a reference to a freed page. It also frees the page that an inline bucket's ID names.
- **Fix.** A branch key must equal its child's first key, an inline page must have ID 0, and each top-level key must be a bucket.
- **Check.** Of 115,560 single flips in a small database, each was detected, or left all records intact and the pages valid after a rewrite. One of them shortens the term's record, which only marks the checksums as outdated.
- **Tests.** `TestFlippedBitInThePageStructureIsDetected`; against false reports, `TestPagesAreValidAfterRandomSplitsAndMerges`.
