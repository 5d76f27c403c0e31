# Tools acted on whichever cluster in `--pd` answered

- **Found by** an independent tester (a model). With one wrong address, `save-etcd` replaced a backup by another cluster's keys.
- **Cause.** Nothing compared the members' cluster IDs, and etcd's client used every address.
- **Fix.** `admin.Connect` refuses different IDs. The tools use only members that answered it.
- **Cost.** A frozen member delays a tool by 0.5 s, or by 5 s if no majority of `--pd` answers.
- **Test.** `TestConnectRefusesMembersOfDifferentClusters`.
