# Another member's directory was reported as a rollback

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** A member that was started on another member's directory advised `identity reset` for an intact store.
- **Cause.** The directory's [watermark](renewals-hid-a-rollback.md) was compared with the record of `--name`.
- **Fix.** The file names its record. The member then reports whose directory it is.
- **Test.** `TestDirectoryOfAnotherMemberIsNotReportedAsARollback`.
