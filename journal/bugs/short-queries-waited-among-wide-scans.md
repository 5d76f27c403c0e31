# Queries of one page waited among scans of wide rows

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** Beside 1,000 clients that count 24 MB, two that count 200 rows of 8 KB finished 9 to 28 counts in 40 s. The longest took 12 to 23 s.
- **Cause.** The long scans keep the pool for charges above 1 MiB full. A refused short query competes with all of them for [few retries](retry-limit-delayed-query-bursts.md).
- **Fix.** Eight reads at a time may load 4 MiB beyond the pool for their last page. The two clients then finished 131 and 140 counts, the longest in 2.5 s. The long counts were 74 and 87, against 122 and 78 in alternate runs on the same loaded machine.
- **Rejected.** Order of arrival: at 2.5 long counts a second, each short query would wait about 400 s. It was not implemented.
- **Cost.** 32 MiB. A read whose reply exceeds 1 MiB can now load its page before it is refused.
- **Later.** [Headroom](../memory-accounts.md#scans-of-wide-rows) also covers queries of several pages, up to 4 MiB.
- **Tests.** `TestQueryOfOnePageRunsWhileTheReplyBudgetIsExhausted`, `TestExtensionsAreBoundedAndCoverNoReply`.
