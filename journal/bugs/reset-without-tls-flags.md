# `identity reset` without the TLS flags took running members for stopped

- **Found by** a model that read the code. It needs members that are cut off from the store.
- **Cause.** A failed handshake looked like a closed port.
- **Fix.** A TLS server at a recorded address that gives no cluster ID refuses the reset. A member recorded without TLS is dialed without it.
- **Cost.** An unrelated TLS server at such an address blocks the reset of a store that does not show its restore.
- **Test.** `TestResetWithOtherTLSSettingsRefusesAPartitionedCluster`.
