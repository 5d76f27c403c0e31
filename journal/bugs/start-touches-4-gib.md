# One adapter start in a hundred touched 4 GiB

**Found by** an independent tester (a model), with `GOMEMLIMIT=1500MiB`.

**Cause.** The request for huge pages allocated 4 GiB in one piece and assumed that no page was touched. Go's runtime clears a whole allocation whose first page was used before.

**Fix.** It allocates parts of 16 MiB, so at most those on used pages are cleared, and no more in all than the heap limit.

**Test.** `TestEnableTouchesLittleAfterACollection`. Its first form ran once in the test's process and passed without the fix: the heap's layout is random, and one process in ten showed the bug. It now starts 60.
