# The ownership tests crashed the race detector

- **Found by** the race stage: `ThreadSanitizer: CHECK failed`, without a stack.
- **Cause.** Inferred from [the same message for sleeps](zero-sleep-crashed-the-race-detector.md). A ticker whose receiver was busy is such an expired timer, and a slow store makes several receivers return at one virtual time.
- **Fix.** The lease and the engine use `clock.NewTicker`, whose own goroutine always waits for the timer.
- **Cost.** Three goroutines for each adapter.
- **Test.** `TestTickerDeliversOneTickWhileItsReceiverIsBusy`.
