# A changed client port made a member abandon its peer address

- **Found by** an independent tester (a model): behind a port mapping, a member advertised its private `--peer-listen` for good after one start with another client port.
- **Cause.** Any change of the client address counted as a move, and the store kept that conclusion.
- **Fix.** The store keeps the addresses with which the configured one was valid. A member has moved only if both differ and a request to the configured address does not arrive at its own process.
- **Rejected.** The request alone: a process behind NAT may be unable to reach its own public address.
- **Test.** `TestMappedPeerAddressSurvivesAChangeOfOtherAddresses`.
