# Invalid UTF-8 took more memory than was reserved

- **Found by:** An independent tester (a model).
- **Symptom:** Pairs of `INSTR` calls and casts to `DATETIME` on 98 MiB of invalid UTF-8 took an adapter with `GOMEMLIMIT=1500MiB` to 2,595 MiB.
- **Cause:** Replacement characters triple the text, which is then copied for a search or a warning. Only four times the argument was reserved.
- **Fix:** `INSTR` and the casts of strings to temporal types first reserve 16 times an invalid argument. The same queries now peak at 534 MiB.
- **Cost:** They get the memory error at a smaller size. With a limit of 750 MiB, `INSTR` refuses 26 MiB of invalid text.
- **Test:** `TestSmallPlansAllocateNothingLargeBeforeTheirRefusal`.
