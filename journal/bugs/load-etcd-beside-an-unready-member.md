# `load-etcd` never finished beside a member without etcd

- **Found by** an independent tester (a model). Every attempt timed out at about key 240.
- **Cause.** Requests went round robin, that member held each for 1 s, and one timeout bounded the whole command.
- **Fix.** The command uses one ready member, and the timeout applies to each request.
- **Test.** `TestEtcdEndpointsOmitUnverifiedAndUnreadyMembers`.
