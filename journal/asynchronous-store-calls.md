# Asynchronous store calls

**Problem.** FoundationDB's client more than doubles the cost of [an event loop](command-path-event-loops.md#on-foundationdb), and at 4,000 `freight` transactions a second FoundationDB's own processes take 3.8 cores. Most of both is thread wake-ups.
