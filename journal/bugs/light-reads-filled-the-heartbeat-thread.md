# Light reads filled the network thread of heartbeats

- **Found by** a developer (a model), by repeating [the scans of an old snapshot](old-snapshot-scans-and-the-lease.md) on FoundationDB on an overloaded machine.
- **Symptom.** In 2 of 5 runs, 14 and 32 heartbeats timed out.
- **Cause.** Only a read of weight 128 or more avoided the client's first network thread. The pages of these scans weigh 41. A traced build showed heartbeats behind a weight of up to 2,514 on that thread. The heartbeats that failed made no read, so no storage server was involved.
- **Fix.** Reads never take the first thread beyond a weight of 128, and half of that is reserved for small ones.
- **Result.** 500 queries ran with the whole cluster on three cores beside 16 busy loops. The adapter lost its fence in 2 of 3 runs before the fix, and in 1 of 4 after it, when no heartbeat timed out any more. In one of these runs the heartbeat's timer fired up to 0.8 s late, before any store call: a process that gets too little CPU can still lose its lease.
- **Cost.** With two threads, the reads beyond that weight all wait on the second.
- **Test.** `TestCommitsWaitBehindFewReadsOfAnyWeight`.
