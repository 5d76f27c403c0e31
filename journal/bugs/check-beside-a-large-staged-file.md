# A throttled `check` failed beside a large staged file

- **Found by:** an independent tester (a model).
- **Symptom:** With 420 MB staged, `check --rate-mib 4 --concurrency 1` ended with "store read version is too old".
- **Cause:** The check of segments read all staged runs at one version, only to discard them.
- **Fix:** It reads one value of each staged run. The check of the files verifies their blocks, across versions.
- **Cost:** One serial read for each staged run.
- **Tests:** `TestCheckOfSegmentsSkipsStagedRuns`. `TestCheckReportsADamagedBlockOfAStagedRun` covers the tester's other find, that `check` once verified only a file's frames.
