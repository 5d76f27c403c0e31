# `(a){110000}` ran, and `(?:ab||){51000}` was refused

- **Found by** an independent tester (a model), who bisected repetition counts on a running TiKV and on the previous release. Both refuse the first pattern and evaluate the second.
- **Cause.** After [groups stopped counting as instructions](regexp-groups-counted-as-instructions.md), the instruction limit no longer hid that the bound on TiKV's size omitted captures and states of `+`, `*` and `?`. That change also counted an empty alternative twice.
- **Fix.** The bound includes those states, with captures only in the forward automaton. The no-op of an empty alternative counts only for memory.
- **Test.** `TestFixedCasesEqualRecordedTiKV` has the limits of `(a)`, `(?:a?)`, `(?:a+)` and `(?:ab||)`.
