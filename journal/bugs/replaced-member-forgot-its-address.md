# A replaced member returned to its previous peer address

- **Found by** an independent tester (a model): after an upgrade of its peers or an `identity reset`, a member at a new address advertised the dead machine's and never became ready.
- **Cause.** The move was recorded in the member list, which a reset clears and from which the release of format 1 drops the field.
- **Fix.** The addresses have a record of their own. A member also warns if a newly configured address does not reach it.
- **Test.** `TestMovedMemberKeepsItsAddressWithoutTheMemberList`.
