# A cut-over passed although the target lacked an ingest

**Found by** two independent testers (models), with `--reuse-compare` and with default flags. An ingest took a fresh timestamp while locks in another region kept the sync point below it. `cut-over` exited with 0, and the target had none of the rows.

**Cause.** The feed reported an ingest as a span without a time. `follow` compared that span once, at its next sync point, and forgot it. That is right for a deletion, which every snapshot shows, but ingested rows above the sync point were in neither snapshot.

**Fix.** A range change is now a change like a commit, with a timestamp from which snapshots show it.

- The feed sends the record's end, or its start while it is pending. `follow` compares the span in every round until the sync point has reached that timestamp.
- The timestamp raises `LastChangeTS`, so any range change of the source after a cut-over has started fails it, without a comparison.
- An ingest whose rows lie in the future leaves a second record that ends at their timestamp. On the source it counts as a write after the cut-over's start, and on the target as a difference.
- The default mode now also waits until `follow` has checked the target's writes up to the end of the comparison. It relied on the target's feed being prompt.

**Rejected.**

- Cancelling the comparisons at every range change. TiDB repeats its range deletions a day later, on empty ranges, and each would cost a new comparison of 8 TB.
- Refusing a cut-over while a record is pending. A killed ingest of `copy` leaves one for ten minutes.
- A field for the rows' timestamp. Release 0.5.0 refuses a record with more bytes.

**Tests.** `TestIngestAboveALaggingSyncPointCancelsAComparison`, `TestIngestOfFutureRowsPreventsACutOver`, `TestCutOverWaitsForTheCheckOfTheTarget` and `TestRepeatedCutOverFindsAnIngestOfFutureRows`.

**Not covered.** TiKV reports no ingests or range deletions. There the default mode compares every key in the pause and checks the stores' counters, as before.
