# `migrate` blamed a missing leader for addresses of two clusters

- **Found by** an independent tester (a model). With members of two clusters in one flag, it failed after 30 s with `no placement leader answered`. Nothing was written.
- **Cause.** It connects through client-go, and so lacked [the check of the other tools](tools-with-addresses-of-two-clusters.md). So did `load` and `replay`.
- **Fix.** All three compare the cluster IDs first, and name the flag and both addresses.
- **Cost.** A frozen member delays the start by 0.5 s, or by 5 s if no majority answers.
- **Test.** `TestToolsRefuseAddressesOfTwoClusters`.
