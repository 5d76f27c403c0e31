# A feed resolved past a flashback

Found by an independent tester (a model).

**Symptom.** A region had two changed tables, and a client subscribed to the second. Between the preparation of a flashback and the restore, its resolved timestamp passed `commit_ts` by 3 s. It then got 100 rows below that timestamp, and a client that subscribed again meanwhile never got them. TiKV v8.5.8 does the same.

**Cause.** Only the flashback's marker lock, on the region's first changed key, held the timestamp back. A round reads only the locks in the subscription's span.

**Fix.** While a region has the flashback mark, its `start_ts` bounds each subscription's resolved timestamp. The mark replaces the region's range, so a round that has read the unmarked range took its timestamp before the mark, and before `commit_ts`.

**Cost.** A marked region without a changed key now holds its feeds back too, until the flashback ends.

**Test.** `TestFlashbackMarkHoldsTheResolvedTimestamp`. On FoundationDB the tester's script went from 100 late and 100 lost rows to none.
