# `kvbridge cluster` kept the settings of a failed start

- **Found by** an independent tester (a model). After one start with a mistyped `--adapter-flags` or a certificate for another host, every start without flags failed too. No flag returned the directory to plain text.
- **Cause.** `layout.json` got the TLS settings and the extra flags before any node had accepted them.
- **Fix.** It gets them once all nodes are ready, before `cluster.json` is written.
- **Test.** `TestFailedStartKeepsTheStoredSettings`.
