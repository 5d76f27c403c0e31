# The tools logged row keys

- **Found by** an independent tester (a model). `locks --resolve --log-level debug` and `migrate follow` logged each resolved lock's key in hexadecimal.
- **Cause.** The debug level turns client-go's log on, unfiltered. `migrate` and `load` also logged the text of client-go's errors when they retried a step.
- **Fix.** `txnclient.Configure`, which every tool calls, passes only numbers, addresses and known errors. Retried steps log `txnclient.RedactError`.
- **Rejected.** client-go's own redaction misses region errors and servers' error texts, and overwrites the keys in the errors that it returns to the caller.
- **Cost.** An unknown error is logged by its type. The error that ends a command is its output, and is printed whole.
- **Tests.** `TestKeysStayOutOfTheDebugLogOfLockResolution`, `TestRedactErrorOmitsRowKeys`, `TestRedactingCoreKeepsOnlyKeylessFields`.
