# An error text escaped the characters of Unicode 17

- **Found by** comparison with a running TiKV, which prints U+20C1 in a quoted JSON path.
- **Cause.** The escapes came from the Unicode 16 tables of regular expressions. TiKV's come from Rust's standard library. TiKV 8.5.8 pins `nightly-2026-01-30`, a nightly of Rust 1.95. The compared build used 1.95.0; the nightly itself was not run.
- **Fix.** `addedPrintable` has the 4,764 characters that Rust 1.95.0 prints under `{:?}` and kvbridge escaped. No character differs the other way.
- **Tests.** `TestFixedCasesEqualRecordedTiKV/Unicode_17_in_a_JSON_path`. `TestEscapesOfNonASCIICodePointsEqualRunningTiKV` compares every character from U+00A0 on.
