# `release --cluster-id 0` ended the present migration

- **Found by** an independent tester (a model). It exited with 0, and the next `copy` refused its target.
- **Cause.** The value 0 stood for an absent flag.
- **Fix.** It is refused.
- **Test.** `TestReleaseRefusesClusterIDZero`.
