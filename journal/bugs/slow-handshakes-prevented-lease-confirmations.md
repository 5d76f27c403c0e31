# Slow TLS handshakes prevented every lease confirmation

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** With RSA-4096 certificates every timestamp took a read version, and once a second timestamps paused for over 20 ms.
- **Cause.** The handshakes with all members and their replies shared one deadline of 20 ms.
- **Fix.** The handshakes have 200 ms of their own. Requests [do not wait for them](distant-member-delayed-timestamps.md).
- **Cost.** While a member is silent, timestamps take 2 ms longer for up to a sixth of the time.
- **Test.** `TestMembersConfirmAfterHandshakesThatOutlastARound`.
