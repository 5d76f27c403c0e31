# Placement's debug log had the keys of slow and failed etcd requests

- **Found by** `TestKeysAndValuesStayOutOfLogsAndMetrics` on a busy machine, where its put took 384 ms.
- **Cause.** Only etcd's debug level was off. It logs slow requests at the info level and failed ones as warnings, with their keys, and `--log-level debug` shows both.
- **Fix.** The fields that hold keys are dropped from all of etcd's messages.
- **Cost.** A slow request's message has its kind and duration, but no steps.
- **Test.** The same test now also sends a put that fails, which logged its key without the fix.
