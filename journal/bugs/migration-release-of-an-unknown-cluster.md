# `release --cluster-id` with an unknown ID printed nothing

- **Found by** an independent tester (a model). A mistyped ID looked like a successful release.
- **Cause.** The command did not check whether it had deleted a state.
- **Fix.** It reports that neither cluster held one. It still exits with 0: the source of a lost target holds only a service safe point, whose removal does not report whether it existed.
- **Test.** `TestReleaseClusterReportsAnUnknownID`.
