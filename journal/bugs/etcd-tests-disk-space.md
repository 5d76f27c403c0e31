# The etcd tests filled the disk

**Found** by a developer (a model) who repeated the tests on 32 cores with 17 GB free. Unrelated tests and builds failed with `no space left on device`.

**Cause.** An etcd member preallocates two log segments of 64 MB, so a cluster of three takes 367 MiB. One package runs up to 32 clusters at once.

**Fix.** `etcdtest` sets the segment size to 1 MiB for members inside a test's process. Separate processes keep etcd's default.

**Check.** The temporary files of `go test ./internal/placement ./internal/placement/etcdmember` now peak at 0.9 GB, sampled every 2 s. No test asserts it.
