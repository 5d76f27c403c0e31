# `(?:a){200000}` was refused

- **Found by** comparison with a running TiKV, which evaluates it.
- **Cause.** The parser counted an instruction for the only branch of a group, in each copy of a repetition. It compiles to none.
- **Fix.** Such a branch reserves memory once and counts no instruction. Nested non-capturing groups are flattened, because compilation would otherwise visit up to 250 levels for each copy, and cannot be interrupted. An empty alternative now reserves memory for its no-op.
- **Result.** TiKV and kvbridge accept `(?:a){327673}` and refuse `(?:a){327681}`. `(?:b|c){100000}` is [still refused](../remaining-differences-from-tikv.md#open).
- **Tests.** `TestFixedCasesEqualRecordedTiKV/many_groups`, `TestNestedGroupsAddNoNodesToARepetition`, `TestProgramSizeBoundsTheInstructions`.
