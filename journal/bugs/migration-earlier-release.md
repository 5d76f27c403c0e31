# A reused comparison missed changes beside an earlier release

Found by an independent tester (a model).

**Symptom.** `cut-over --reuse-compare` passed with 400 differing rows after a range deletion. It happened when the previous release's `follow` ran during the deletion, when the target had that release's adapters, and when the source had them while no `follow` ran.

**Cause.** A new `follow` kept the comparisons in a state whose sync point the old one had moved past the deletion. Old adapters were detected only in `follow`'s feed of the source.

**Fix.** A takeover cancels the comparisons of a state without `min_compared`, which the old release drops. `follow` checks both feeds for old adapters, and each comparison asks every adapter of both clusters. An adapter that neither of them saw [causes a full comparison](migration-unreported-changes.md).

**Cost.** `--reuse-compare` needs a `compare` after the tool and both clusters' adapters are upgraded. A hung adapter delays `compare` by up to 5 s for each cluster.

**Test.** `TestComparisonIsNotReusedAfterAnEarlierReleasesFollow`, `TestComparisonBesideAnOldAdapterIsNotReusedAfterItsUpgrade`. `TestFollowRecordsAnOldAdapterInEitherFeed` covers the feeds.
