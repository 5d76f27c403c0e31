# A cut-over blamed a flag that it was not given

Found by an independent tester (a model).

**Symptom.** After the switch, `compare` reported the application's writes. A repeated `cut-over` then failed with `--reuse-compare needs a passed 'kvbridge migrate compare'`.

**Cause.** Its own comparison reads the target as of the first cut-over, so the later difference outranks it. That refusal shared the flag's message.

**Fix.** The refusal stays, with a message that names its cause.

**Test.** `TestRepeatedCutOverReportsALaterDifference`.
