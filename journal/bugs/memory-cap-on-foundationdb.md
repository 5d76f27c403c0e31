# An adapter on FoundationDB exceeded its memory cap

- **Found by:** a developer (a model), by running the memory tests on FoundationDB.
- **Symptom:** In 2 of 5 runs on 32 cores, the test failed at the `RLIMIT_DATA` of 2.5 GiB, where the client library aborts the process. Resident memory stayed below 1.9 GiB.
- **Cause:** Calls into the library raise the thread count to about 50, and glibc mapped 8 MiB of stack for each. Also, gRPC's pool kept the contiguous copies of large requests.
- **Fix:** Threads get stacks of 1 MiB, and copies above 1 MiB are not pooled. The second change alone was not enough. In six runs the peak was 2,120 of 2,560 MiB.
- **Cost:** A request above 1 MiB allocates its copy.
- **Tests:** `TestAdapterStaysUnderAMemoryCapAtItsLimits` with `FDB_CLUSTER_FILE`. It does not show the bug on the stand-in. `TestNewThreadsHaveStacksOf1MiB` needs no FoundationDB.
