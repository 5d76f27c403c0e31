# Two etcd maintenance requests crashed a placement member

- **Found by** an independent tester (a model), with random field values for the forwarded methods.
- **Cause.** etcd dereferences a nil response for an `Alarm` with an unknown action. After a `Downgrade` is enabled, it scans its log and panics on any earlier request with an unknown enum value, which can repeat at a restart.
- **Fix.** Both are refused. All releases embed etcd 3.6, so a downgrade has no use; one can still be canceled.
- **Tests.** `TestUnknownAlarmActionIsRefused`, `TestEtcdDowngradeIsRefused`.
