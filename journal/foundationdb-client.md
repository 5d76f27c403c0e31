# The cost of the FoundationDB client

**Problem.** Half of an adapter's profile was the client library, libc and cgo. Requests went to the network threads in turn, so
nearly each one woke a sleeping thread.

Two designs were built. All figures are from shared 8-core virtual machines, in alternating runs.

1. **One thread until it saturates** (kept). A request takes the first thread with fewer than 128 pending queries. Large commits
   search from the last thread. The library's own utilization figure was not used: it is a second old, and reading it races with an upgrade.
2. **Also direct calls** (`experiments/fdb-direct-calls.patch`). One cgo call starts a whole transaction, completions arrive through
   a pipe that Go's poller watches, nothing has a finalizer, and a finished transaction is freed with the next request.

| Client cores under `experiments/fdbload` | Runs |
|---|---|
| Four threads in turn | 1.86, 1.66, 1.73 |
| One thread until it saturates | 1.36, 1.34, 1.30 (-24%) |
| Also direct calls | 1.27, 1.23, 1.32 (another -5%) |

`BenchmarkClientCost`, CPU in µs a request with the benchmark's own timers, median of three:

| Request | Four threads in turn | One thread | Direct calls |
|---|--:|--:|--:|
| Get | 737 | 400 | 354 |
| 10 gets | 1,383 | 925 | 957 |
| Range of 10 | 888 | 524 | 467 |
| Range of 100 | 1,732 | 1,313 | 1,329 |
| Commit of 8 KB | 1,545 | 1,133 | 1,006 |
| Commit of 4,000 keys | 49,057 | 43,166 | 43,431 |

The wrong guess was that cgo calls and callbacks matter. With direct calls, 37% of a range read's profile is the kernel, mostly
waking threads, and 31% the library. A mutation costs 10 µs either way, much of it in the library's queue to its own thread.
The pipe also added about 0.2 ms to a get. Five percent of the client does not pay for replacing the official binding with our own C.

Setting the library's `min_coalesce_delay` and `max_coalesce_delay` to 0 gained nothing: 1.36, 1.37, 1.25 cores against 1.33, 1.29, 1.31.

That held for callers on goroutines. For an event loop, [direct calls](asynchronous-store-calls.md) later halved the cost and replaced the binding.
