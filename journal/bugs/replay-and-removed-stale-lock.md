# The removal of a stale primary lock failed slow replays

- **Found by** an independent tester (a model). On a loaded machine, a lock vanished between two steps of `TestGeneratedTraces`. A trace with six lock waits showed the same mismatch in every run.
- **Cause.** The adapter [removed an ended transaction's primary lock](delayed-fair-lock-blocks-row.md) after 3 s. TiKV and the model keep it.
- **Failed attempt.** `replay` repeated a section up to three times if that removal explained a response. This also hid a real fault that occurred once.
- **Fix.** The removal depends only on the requests, and generated traces stay far below its thresholds. `replay` reports every removed lock as a mismatch, and the comparison runs with the default configuration.
- **Test.** `TestReplayAcceptsNoRemovedLock`.
