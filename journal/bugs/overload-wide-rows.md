# Overload control throttled wide rows on a slower store

An expected-failure test showed it, and an independent tester (a model) repeated it on FoundationDB. With 120 commits of 80 KB a second and a reply delay that rose from 40 to 300 ms, the limit stayed at 8 and the rate below half for 11 s.

## Cause

"Almost no load" was measured in bytes. The eight commands that the gate always admits exceeded it, so a slower store was never detected, and every probe lasted its full 3 s.

## Fix

The detection counts commands. A probe with few but wide writes ends once the latency has stayed within an eighth for 300 ms plus three times its length. Cost: two atomic additions for each commit. The descent still slows new work for about 3 s, and a probe of wide rows whose latency varies still lasts 3 s.

On FoundationDB the same run then stayed below half for 3 s, all of it in one such probe. Overload of a link of 10 MB/s was controlled as before.

## Failed attempts

The hold times are from the overload test's model with 2,000 sessions, 80 KB prewrites and a store that runs 40 commands of 10 to 30 ms. Before the fix they were 0.16 to 0.21 s.

| A probe of wide rows ends early | Wide-row test | Locks held, s |
|---|---|---|
| Never, or only with a provisional target | Fails | 0.16 to 0.21 |
| At 64 or at 32 commands | Passes at 64 | 0.44 to 1.1 |
| At 64, unless the latency has fallen | Passes | 0.27 to 1.3 |
| After a constant latency for twice its length | Passes | 0.17 to 2.0 |
| The same for three times its length (chosen) | Passes | 0.16 to 0.40 |

## Tests

`TestStoreThatSlowsDownUnderWideRowsKeepsItsThroughput`.
