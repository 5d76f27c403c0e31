# A member at a dead member's address never joined

- **Found by** an independent tester (a model): with two of five members gone, one's replacement at the other's address got `peerURL exists` for ever.
- **Cause.** A joining member removed earlier IDs only by name.
- **Fix.** It also removes an ID with its own peer address, after it has checked that no etcd runs there.
- **Test.** `TestMemberJoinsAtTheAddressOfADeadOne`.
