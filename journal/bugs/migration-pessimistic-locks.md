# Abandoned pessimistic locks delayed a cut-over

Found by an independent tester (a model).

**Symptom.** With 100,000 abandoned pessimistic locks, `cut-over --reuse-compare` still waited after a minute.

**Cause.** The lock search rolled them back one by one, before it reached the lock that held the resolved timestamp.

**Fix.** It skips the locks that change no value.

**Test.** `TestCutOverSkipsAbandonedPessimisticLocks`.
