# `check` failed on a key with a long history

- **Found by** an independent tester (a model). With 60 versions of 1 MB under one key, `check --rate-mib 8` ended after 85 s with "store read version is too old". With 60 keys it read 30 MB/s.
- **Cause.** A pass made progress only by whole keys at one store version. The throttle delays a read by at most 250 ms, which 16 readers of 1 MiB pages exceed at a low rate.
- **Fix.** After two passes without progress, the first key is read across versions. A concurrent write can then look like damage, so the key is read up to three times, and only a problem of the same record or value in all of them is reported. Pages shrink with the rate.
- **Rejected.** Reporting the key as not checked: it leaves the largest rows unverified.
- **Cost.** Such a key loses up to 10 s in the two passes. A low rate takes more, smaller reads.
- **Tests.** `TestCheckVerifiesAKeyThatOutlastsAVersionBesideWrites`, `TestConcurrentReadersOfThrottledPagesKeepToTheRate`.
