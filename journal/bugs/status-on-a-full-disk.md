# On a full FoundationDB disk, `status` said that adapters could not read

- **Found by** an independent tester (a model).
- **Cause.** The probe asked for a read version at default priority, which the ratekeeper withholds. Adapters read at immediate priority.
- **Fix.** The probe does too. A second request at default priority makes `status` say that writes are held back, since FoundationDB's own status can time out in that state.
- **Cost.** None: `kvbridge_store_is_available` still needs default priority, so its alert still fires.
- **Test.** `TestStoreWithAFullDiskIsReadable`.
