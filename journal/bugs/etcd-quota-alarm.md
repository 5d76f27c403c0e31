# `status` listed nothing while etcd refused all writes

- **Found by** an independent tester (a model), who raised the `NOSPACE` alarm by request. The quota of 8 GiB itself was not reached.
- **Cause.** The alarm outlasts restarts and leaves reads and readiness intact, and `status` did not read it.
- **Fix.** Members report the alarm, and `status` lists it with the remedy. Readiness is unchanged, because timestamps, routing and reads work.
- **Test.** `TestStatusListsEtcdsQuotaAlarmUntilItIsDisarmed`.
