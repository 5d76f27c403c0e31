# The removal of a stale primary lock failed slow replays

- **Found by** an independent tester (a model). On a loaded machine, a lock vanished between two steps of `TestGeneratedTraces`. A trace with six lock waits shows the same mismatch in every run.
- **Cause.** The adapter [removes an ended transaction's primary lock](delayed-fair-lock-blocks-row.md) after 3 s. TiKV and the model keep it.
- **Fix.** If only that removal explains a response, the section is repeated and must then agree in full. The removal is never accepted, so a trace that always takes that long fails as `too slow`.
- **Test.** `TestReplayAcceptsNoRemovedLock`.
