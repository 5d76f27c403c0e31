# Some tools refused the shared configuration file

- **Found by** an independent tester (a model). `status` refused `fdb-client-threads`, and `version` and `tidb-init-sql` refused `[security]`.
- **Cause.** The settings that a tool may ignore were a list that lacked them.
- **Fix.** The list is derived from the store's and the security flags.
- **Test.** `TestToolsAcceptEverySharedSetting`.
