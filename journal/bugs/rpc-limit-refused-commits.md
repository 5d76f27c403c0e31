# The limit on RPCs in flight refused commits

- **Found by** a developer (a model), by reading.
- **Symptom.** With about 30,000 open gets on four connections, a unary `KvCommit` on the last one got `ResourceExhausted`. New work must never cause the refusal of a commit or a heartbeat.
- **Cause.** The limit counted all methods together.
- **Fix.** Unary commits and heartbeats have their own limit of 16,384.
- **Cost.** An adapter can hold 49,152 RPCs instead of 32,768.
- **Test.** `TestRPCsInFlightCauseNoRefusalOfCommitOrHeartbeat`.
