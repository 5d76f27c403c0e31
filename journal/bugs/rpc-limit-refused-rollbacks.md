# The limit on RPCs in flight refused rollbacks

- **Found by** an independent tester (a model), on FoundationDB. c28cc45 has it too.
- **Symptom.** Beside about 30,000 open gets, a unary `KvBatchRollback` or `KVPessimisticRollback` got `ResourceExhausted`. New work must never cause the refusal of a rollback.
- **Cause.** The [separate limit](rpc-limit-refused-commits.md) covered only commits and heartbeats. So did the exemption from the limit on unread short replies.
- **Fix.** Both also cover the two rollbacks.
- **Cost.** Rollbacks share the 16,384 RPCs of commits and heartbeats.
- **Tests.** `TestRPCsInFlightCauseNoRefusalOfCommitOrHeartbeat`, `TestEncodedRepliesUpTo1KiBAreCharged`.
