# Safe points outlived the release of a migration

Found by an independent tester (a model).

**Symptom.** After `release`, a stalled `follow` set both service safe points again, for 24 hours.

**Cause.** The renewal checked no ownership, and the heartbeat ignored its loss.

**Fix.** A failed heartbeat or ownership check ends the command. A renewal checks the ownership first, and afterwards removes the safe points if the state is gone.

**Test.** `TestReleaseEndsAStalledFollowAndItsSafePoints`.
