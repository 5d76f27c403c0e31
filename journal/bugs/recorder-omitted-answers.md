# The recorder of TiKV's answers left a section incomplete

- **Found by** an independent tester (a model), who compared two recordings. One section lacked 136 answers.
- **Cause.** An abandoned section is no error of a replay, so the recorder stored it as it was. It also stores no answers after a commit timestamp that the trace does not determine. It reported neither, so the cause in that section is unknown.
- **Fix.** A recording replay fails if a section is abandoned, and the recorder repeats it up to five times. It logs every section that still has commands without an answer.
- **Not done.** The file was not recorded again. It lacks 115 answers, 107 of them in the section of seed 185.
- **Test.** `TestRecordingOfAnAbandonedSectionFails`.
