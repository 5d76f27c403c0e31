# `freight` transactions failed in overload without a fault

- **Found by** an independent tester (a model), with 0.5.0 on FoundationDB. At about twice the capacity, 432 transactions failed in 110 s with the lock wait timeout.
- **Method.** Three adapters of one thread and 8,192 sessions, offered seven times what they committed for 110 s. Two clusters ran at the same time on the same cores, at load averages of 240 to 340, once.

| Build | Commits a second | Failed | Lock waiters in the cluster, sampled |
|---|--:|--:|---|
| 0.5.0 | 875 | 129 | up to 418, and mostly above 130 |
| 0.6.0 | 726 | 0 | up to 45, and mostly below 10 |

- **First cause.** The limit of 0.5.0 bounded a rate, so lock holders queued on the busiest adapter, and waiters piled up behind them. [Counting lock holders](../overload-lock-holders.md) had already removed that. Of the 13 printed failures, 10 were lock wait timeouts and 3 were aborts.
- **Second cause.** client-go counts the wait for admission toward the lock wait timeout, and then fails at the first lock that it meets. That wait is the sessions divided by the rate. With 20,480 sessions at about 600 a second, two runs failed 1 and 20 transactions. No order of the queue prevents this once the mean nears 50 s.
- **Fix of its tail.** A full queue refused any arrival, however old. It now refuses the youngest transaction of that connection. In virtual time, 480 sessions with client-go's backoff shared a queue of 160 at 10 admissions a second: the longest wait fell from 241 to 57 s, and the median rose from 37 to 47 s. With 200 sessions the longest fell from 76 to 25 s. Runs on the busy machine showed no difference.
- **Test.** `TestFullQueueRefusesTheYoungestTransactionOfTheSameClient`.
- **Not done.** A run on a quiet machine. The share of the peak rate in overload was not measured.
