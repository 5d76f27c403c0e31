# A released stored format was changed in place

- **Found by** a review (a model) of the work that followed 0.5.0, which treated format 3 as unreleased. It had also replaced the archive `format-3.tar.gz`, and the upgrade tests began at 0.4.0, so no test could fail.
- **How it showed.** By reading the difference to 0.5.0. An adapter of 0.5.0 could not replay the log of a killed newer one, and the newer release could not decode an import that 0.5.0 had staged or published. A published one would have failed the load of every region.

| Change | Finding | Now |
|---|---|---|
| References in the commit log | 0.5.0 misreads the entry. | Format 4. |
| A byte in each file record and ingest record, three fields in each row of a frame | Neither release reads the other's. | The forms of 0.5.0, with a flag in an existing byte for downloaded files and aborted ingests. Those need format 4. |
| The lease's roster | 0.5.0 ignores and drops it. The two releases never report the same term, so a mixed round asks the store. | Unchanged. |
| Witness appends on a plain socket | A member of 0.5.0 refuses the preface, and the store answers the lock. Newer members still serve gRPC. | Unchanged. |
| Blocks, runs, manifests, chunks, topology records, witness logs | Only code moved, or JSON gained optional fields. | Unchanged. |
| The private change feed of `migrate follow` | Removed. It is a tool's protocol. | An upgrade step. |

- **Fix.** Format 4, which `upgrade-format` activates with the existing exclusion: the marker, the lease and the topology's header. It compares each node's supported format, so the names of builds do not matter. Data of format 3 skips the search for long keys. An empty topology now gets the format of the marker, because a newer adapter could otherwise have begun format 4 beside the placement members of 0.5.0 that had created the data.
- **Tests.** `TestRecordsOfWrittenFilesKeepTheirFormOfFormat3` has bytes that 0.5.0 wrote. `TestCommitDoesNotLogItsRowAgain`, `TestFormat3ServesWriteAndRefusesDownload`, `TestNodesOfFormat3BlockTheUpgradeAndAreExcludedAfterIt`, `TestEmptyTopologyGetsTheFormatOfItsCreator` and `TestEachReleaseTakesOverFromAKilledAdapterOfTheOther`. The other tests of `test/identity` now run from 0.5.0 and from 0.4.0, and the archive of 0.5.0 is back.
- **On FoundationDB,** two runs upgraded, downgraded and upgraded again in a random order under a checked load, one with imports throughout, and then interrupted `upgrade-format` and killed adapters. Neither had a violation.
- **Cost.** Until `upgrade-format`, a commit logs its row a second time, as in 0.5.0, and `Download` and `abort-ingest` are refused.
- **Wrong guess.** The roster looked unsafe beside a member that ignores it. But such a member's report never equals a roster's.
