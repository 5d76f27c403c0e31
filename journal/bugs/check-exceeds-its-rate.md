# `check` exceeds `--rate-mib` on packed rows (open)

- **Found by:** two independent testers (models).
- **Symptom:** With `--rate-mib 2`, it read 38, 47 and 25 MiB in consecutive seconds, and then nothing. Only the average holds.
- **Cause:** `checkPart.checkSegments` reads through `Snapshot.ReadStored`, which ignores `CheckOptions.PageBytes`. Each worker requests 1 MiB, and the throttle waits for at most 250 ms.
- **Lead:** Small pages alone would not do: a segment is checked at one version, which would expire at a low rate. Runs are immutable, so read them in pages across versions, and report a missing value only if the manifest is unchanged. No fix was tried.
- **Test:** `TestCheckReadsPackedRowsInPages`, an expected failure.
