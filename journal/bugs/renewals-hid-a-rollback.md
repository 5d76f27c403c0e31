# One member's renewals hid a rollback from the others

- **Found by** a review (by a model) of [the undetectable restores](../restores-that-look-like-a-restart.md), and shown with members in one process.
- **Symptom.** The store was rolled back together with one placement directory, and that member started first. Once it had led for as long as the lost period, a member with an intact directory accepted the store.
- **Cause.** A watermark was compared only with the lease's sequence number, which any leader raises.
- **Fix.** Each member also commits its watermark to a record that only it writes, before it saves the file. It refuses a store whose record is older. The first member still cannot know, and keeps serving timestamps, without etcd.
- **Cost.** One store commit a second for each member.
- **Test.** `TestMemberDetectsARollbackAfterAPeerHasRenewedTheLease`.
