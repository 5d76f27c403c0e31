# `status` omitted members that were down

- **Found by** an independent tester (a model). It reported no problem while a member had never started, or while another member had its address.
- **Cause.** PD's member list holds only members with an address, and the probe did not check who answered.
- **Fix.** Members serve the configured names, and the probe compares the name.
- **Test.** `TestStatusListsAMemberThatNeverStarted`, `TestStatusListsAMemberWhoseAddressAnotherHasTaken`.
