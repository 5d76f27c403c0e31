# A killed restore left its temporary directory

- **Found by** an independent tester (a model).
- **Symptom.** Each killed `restore --timestamp` left a directory of up to 391 MB.
- **Cause.** Only the process that had created the directory knew its random name.
- **Fix.** The name contains the restore's tag, and the repetition that a killed restore needs anyway deletes the directories with that tag.
- **Limit.** A restore that is abandoned, or repeated on another machine, leaves one directory.
- **Test.** `TestARepeatedFlashbackDeletesOnlyItsOwnEarlierDirectory`.
