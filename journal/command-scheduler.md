# Commands as coroutines on an event loop

**Problem.** [The plan](command-path-event-loops.md) runs small commands in batches on one loop. A command that misses the cache, or waits for a latch or its commit, must let the loop continue.

**Decision.** A command stays ordinary blocking code and runs on a pooled coroutine (`iter.Pull`), to which the loop switches without Go's scheduler. The plan had a struct whose rule runs again after each wait.
